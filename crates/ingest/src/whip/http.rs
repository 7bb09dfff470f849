//! WHIP's requests: one that makes a session of an offer, and one that ends it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::header::{self, CONTENT_TYPE, HOST, LOCATION, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, post};
use axum::{Extension, Json, Router, middleware};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use panorelay_node::http::bearer;
use serde_json::json;
use tokio::io::{AsyncRead, AsyncWrite};

use super::{BadOffer, PATH, Session, Whip};
use crate::connection::REPLACED;
use crate::registry::{Protocol, Refusal};

const SDP: &str = "application/sdp";
/// Several times the largest offer of any browser. It bounds a request's headers too.
const MAX_BYTES: usize = 64 << 10;

/// The address of this machine that a client has connected to.
#[derive(Clone, Copy)]
struct Dialled(IpAddr);

impl Whip {
    /// Its routes. Each request must have its client's `SocketAddr` as an extension.
    pub fn routes(self: Arc<Self>) -> Router {
        let nothing = async || StatusCode::NO_CONTENT;
        Router::new()
            .route(PATH, post(offer).get(describe).options(nothing))
            .route(&format!("{PATH}/{{session}}"), delete(end).get(nothing).options(nothing))
            .layer(DefaultBodyLimit::max(MAX_BYTES))
            .layer(middleware::map_response(allow_any_site))
            .with_state(self)
    }
}

/// Answers one request on a connection, by those `routes`.
pub async fn serve(
    routes: Router,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: SocketAddr,
    dialled: IpAddr,
) -> io::Result<()> {
    let routes = routes.layer(Extension(peer)).layer(Extension(Dialled(dialled)));
    let mut server = http1::Builder::new();
    server.keep_alive(false).max_buf_size(MAX_BYTES);
    let served = server.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes));
    served.await.map_err(io::Error::other)
}

/// A page of any site may send a stream. The right to that rests on the key, never on cookies.
async fn allow_any_site(mut response: Response) -> Response {
    for (name, value) in [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::ACCESS_CONTROL_ALLOW_METHODS, "POST, DELETE"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type"),
        (header::ACCESS_CONTROL_EXPOSE_HEADERS, "location"),
        (HeaderName::from_static("accept-post"), SDP),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// A person comes here to accept a self-signed certificate. A program gets no content (RFC 9725, section 4.1).
async fn describe(headers: HeaderMap) -> Response {
    match text(&headers, header::ACCEPT).contains("text/html") {
        true => {
            "This browser can now send a stream to this server. Close this page.\n".into_response()
        }
        false => StatusCode::NO_CONTENT.into_response(),
    }
}

async fn offer(
    State(whip): State<Arc<Whip>>,
    Extension(peer): Extension<SocketAddr>,
    dialled: Option<Extension<Dialled>>,
    uri: Uri,
    headers: HeaderMap,
    offer: String,
) -> Response {
    let (registry, key) = (&whip.registry, bearer(&headers));
    registry.await_key(key).await;
    if let Err(refusal) = registry.check_key(key) {
        registry.refuse(key, Protocol::Whip, peer, refusal);
        return refused(refusal);
    }
    if !text(&headers, CONTENT_TYPE).to_ascii_lowercase().starts_with(SDP) {
        let why = format!("the offer's Content-Type must be {SDP}\n");
        return (StatusCode::UNSUPPORTED_MEDIA_TYPE, why).into_response();
    }
    // Behind NAT, only the request says which address the client has dialled.
    let host = text(&headers, HOST).parse::<Authority>().ok();
    let literal = host.and_then(|it| it.host().trim_matches(['[', ']']).parse().ok());
    let addresses = whip.addresses(literal.into_iter().chain(dialled.map(|it| it.0.0))).await;
    match answer(&uri, &offer, addresses) {
        Ok((session, answer)) => match whip.start(session, key, peer) {
            Ok(name) => {
                let headers = [(CONTENT_TYPE, SDP.into()), (LOCATION, format!("{PATH}/{name}"))];
                (StatusCode::CREATED, headers, answer).into_response()
            }
            Err(refusal) => refused(refusal),
        },
        Err(why) => {
            tracing::info!(%peer, protocol = "whip", %why, "camera refused");
            let status = match why {
                BadOffer::Malformed(_) => StatusCode::BAD_REQUEST,
                BadOffer::Unsupported(_) => StatusCode::UNPROCESSABLE_ENTITY,
            };
            (status, format!("{why}\n")).into_response()
        }
    }
}

/// Makes a session of an offer, with what its URL says of the pictures.
fn answer(
    uri: &Uri,
    offer: &str,
    addresses: Vec<SocketAddr>,
) -> Result<(Session, String), BadOffer> {
    let (mut session, answer) = Session::answer(Instant::now(), offer, addresses)?;
    session.is_bt601 = uri.query().is_some_and(|it| it.split('&').any(|it| it == "matrix=bt601"));
    Ok((session, answer))
}

fn refused(refusal: Refusal) -> Response {
    let (status, header) = match refusal {
        Refusal::Key(why) if why != crate::connection::CANNOT_CHECK => {
            (StatusCode::UNAUTHORIZED, (WWW_AUTHENTICATE, "Bearer"))
        }
        _ => (StatusCode::SERVICE_UNAVAILABLE, (RETRY_AFTER, "2")),
    };
    (status, [header], format!("{refusal}\n")).into_response()
}

/// The session's name is as secret as the key, and still ends it when that has been withdrawn.
async fn end(State(whip): State<Arc<Whip>>, Path(session): Path<String>) -> Response {
    match whip.end(&session) {
        Some(why) => Json(json!({ "replaced": why == REPLACED, "reason": why })).into_response(),
        None => (StatusCode::NOT_FOUND, "there is no such session\n").into_response(),
    }
}

fn text(headers: &HeaderMap, name: HeaderName) -> &str {
    headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::super::sender::{Offered, SERVER};
    use super::*;

    #[test]
    fn a_session_has_the_matrix_that_its_url_names() {
        let offer = Offered::new(str0m::Rtc::builder()).offer;
        let is_bt601 =
            |url| answer(&Uri::from_static(url), &offer, vec![SERVER]).unwrap().0.is_bt601;
        let urls = ["/whip", "/whip?matrix=bt709", "/whip?matrix=bt601", "/whip?a=b&matrix=bt601"];
        assert_eq!(urls.map(is_bt601), [false, false, true, true]);
    }
}
