//! Serves an MP4 at any relay, whichever has made it.

use std::io;

use axum::body::Body;
use axum::extract::{Query, Request};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::Response;
use panorelay_node::http::Download;
use panorelay_proto::member::RelayId;
use serde::Deserialize;

use crate::api::answer::{Answer, Shared};

#[derive(Deserialize)]
struct Maker {
    relay: Option<RelayId>,
}

/// Passes a request under `/download` on to the relay that it names, unless that is this one.
pub async fn from_maker(site: Shared, request: Request, next: Next) -> Answer<Response> {
    let relay = Query::<Maker>::try_from_uri(request.uri()).ok().and_then(|it| it.relay);
    let mut response = match relay.zip(site.relay).filter(|(maker, own)| maker != own) {
        None => next.run(request).await,
        Some((maker, _)) => {
            let maker = (site.cluster.members)().into_iter().find(|it| it.id == maker);
            // This relay may have yet to hear of it.
            let why =
                "the relay that has this file is not known here: try again, or export it anew";
            let maker = maker.ok_or_else(|| io::Error::other(why))?;
            let head = request.into_parts().0;
            let path = format!("/download{}", head.uri.path());
            site.cluster.pass_on(&maker, &path, &head).await?.map(Body::new)
        }
    };
    if response.status().is_success() {
        // nginx would read far ahead into a file, and then nothing until its client has caught up.
        response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
        response.extensions_mut().insert(Download);
    }
    Ok(response)
}
