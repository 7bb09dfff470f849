//! The server's HTTPS origin (RFC 6454), and the way there from plain HTTP.

use std::net::IpAddr;

use axum::Router;
use axum::http::Uri;
use axum::response::Redirect;

/// An address as a URL has it.
pub fn host(address: IpAddr) -> String {
    if address.is_ipv6() { format!("[{address}]") } else { address.to_string() }
}

/// The scheme, host and port of the pages.
pub fn origin(host: &str, https_port: u16) -> String {
    match https_port {
        443 => format!("https://{host}"),
        port => format!("https://{host}:{port}"),
    }
}

/// Sends every request to the same path at `origin`.
pub fn redirect_to(origin: String) -> Router {
    Router::new().fallback(async move |uri: Uri| {
        let path = uri.path_and_query().map_or("/", |path| path.as_str());
        Redirect::temporary(&format!("{origin}{path}"))
    })
}
