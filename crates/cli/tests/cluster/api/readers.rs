//! Many short reads of one call, each of which dials the recorders anew.

use super::*;

#[test]
fn more_listings_in_a_row_than_a_call_may_have_connections_shut_no_reader_out() {
    let service = Service::new();
    assert!(service.publish("site", "--record --duration-s 1").succeeds());
    let url = format!("http://{}/api/calls/site/notes#[1-600]", service.cluster.http(0));
    let mut curl = Command::new("curl");
    curl.args(["-s", "--noproxy", "*", "--oauth2-bearer", &service.token, &url]);
    let answers = String::from_utf8(curl.output().unwrap().stdout).unwrap();
    assert!(!answers.contains("too many connections"));
    // A busy machine may fail a few for a slow catalog. Without goodbyes, no more than 256 would succeed in a row.
    assert!(answers.matches(r#""notes":"#).count() > 500, "{answers}");
}
