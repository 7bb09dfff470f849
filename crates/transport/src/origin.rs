//! Keeping the web away from what has no keys.
//!
//! Listening on loopback keeps other machines out, but not their pages: any site that is open in a
//! browser here can dial 127.0.0.1, or point a name of its own at it.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::header::{HOST, ORIGIN};
use axum::http::{HeaderMap, StatusCode, Uri};

/// Whether a request was sent to a local name, and by a local page if by any.
pub fn is_local(headers: &HeaderMap) -> bool {
    let mut stated = [HOST, ORIGIN].into_iter().flat_map(|name| headers.get_all(name));
    stated.all(|value| {
        let uri = Uri::try_from(value.as_bytes());
        uri.is_ok_and(|uri| uri.host().is_some_and(is_loopback))
    })
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.to_canonical().is_loopback())
}

/// Refuses any other request, as a layer for axum's `map_request`.
pub async fn require_local(request: Request) -> Result<Request, (StatusCode, &'static str)> {
    let refusal = (StatusCode::FORBIDDEN, "Without keys, only pages on localhost are served.\n");
    is_local(request.headers()).then_some(request).ok_or(refusal)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_is_local() {
        let from =
            |origin: &str| is_local(&[(ORIGIN, origin.parse().unwrap())].into_iter().collect());
        assert!(
            ["http://localhost:5173", "https://127.0.0.9", "http://[::1]:80"].into_iter().all(from)
        );
        let foreign = ["null", "", "https://localhost.example.com", "http://127.0.0.1.example.com"];
        assert!(!foreign.into_iter().any(from));
    }
}
