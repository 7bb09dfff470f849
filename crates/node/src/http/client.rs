//! Asks a relay something over HTTPS, believing the same certificates as over QUIC.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper::header::{AUTHORIZATION, CONNECTION, HOST, IF_RANGE, RANGE, UPGRADE};
use hyper::http::request::{Builder, Parts};
use hyper::upgrade::Upgraded;
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::room::{CallState, Order};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::keys::Keys;
use crate::tls::Trust;

/// A request's token is used at once, but wall clocks may differ by minutes.
const REQUEST_TOKEN_LIFE: Duration = Duration::from_secs(600);
/// A relay's status takes about 200 bytes for each call on each shard.
const MAX_ANSWER_BYTES: usize = 64 << 20;

/// How to ask.
#[derive(Clone)]
pub struct Client {
    /// Which relays may be shown the token.
    pub trust: Trust,
    /// Empty will do for a cluster without keys.
    pub token: String,
    /// How long to wait. A paused relay accepts a connection and never answers.
    pub timeout: Duration,
}

impl Client {
    /// For one node of a cluster to ask another, with one right.
    pub fn of_node(keys: &Keys, right: Right, trust: Trust, timeout: Duration) -> Self {
        Self { trust, token: keys.issue(None, &[right], REQUEST_TOKEN_LIFE), timeout }
    }

    /// The connection of a request that the server has upgraded.
    pub async fn upgrade(&self, node: SocketAddr, path: &str) -> io::Result<TokioIo<Upgraded>> {
        let request = Request::get(path).header(CONNECTION, "upgrade").header(UPGRADE, "panorelay");
        let answer = tokio::time::timeout(self.timeout, self.send(node, request, "")).await??;
        hyper::upgrade::on(answer).await.map(TokioIo::new).map_err(io::Error::other)
    }

    /// Asks a relay for the same part of a file as a `request` does, and returns its answer unread.
    pub async fn pass_on(
        &self,
        relay: SocketAddr,
        path: &str,
        request: &Parts,
    ) -> io::Result<Response<Incoming>> {
        let ranges = request.headers.iter().filter(|(name, _)| [RANGE, IF_RANGE].contains(name));
        let start = Request::builder().method(&request.method).uri(path);
        let request = ranges.fold(start, |request, (name, value)| request.header(name, value));
        tokio::time::timeout(self.timeout, self.send(relay, request, "")).await?
    }

    /// The body of a relay's answer. If that is not a success, it is the text of the error.
    pub async fn get(&self, relay: SocketAddr, path: &str) -> io::Result<String> {
        self.request(relay, Method::GET, path).await
    }

    /// Has a relay carry out an order about a call, if there is one, and returns how the call then stands.
    pub async fn order(
        &self,
        relay: SocketAddr,
        call: &CallName,
        order: Option<Order>,
    ) -> io::Result<CallState> {
        let answer = match order {
            Some(order) => {
                self.request(relay, Method::POST, &format!("/calls/{call}/{order}")).await
            }
            None => self.get(relay, &format!("/calls/{call}")).await,
        };
        Ok(serde_json::from_str(&answer?)?)
    }

    /// Gives an order that the relay drops once this client has stopped waiting, however long it is paused. The
    /// deadline is by the relay's own clock, so no other need be right.
    pub async fn order_in_time(
        &self,
        relay: SocketAddr,
        call: &CallName,
        order: Order,
    ) -> io::Result<CallState> {
        let date = self.get(relay, "/clock").await?;
        let date_us: u128 = date.trim().parse().map_err(io::Error::other)?;
        let before = date_us.saturating_add(self.timeout.as_micros());
        let path = format!("/calls/{call}/{order}?before={before}");
        Ok(serde_json::from_str(&self.request(relay, Method::POST, &path).await?)?)
    }

    /// Like [`Self::get`], with any method and no body.
    pub async fn request(
        &self,
        relay: SocketAddr,
        method: Method,
        path: &str,
    ) -> io::Result<String> {
        self.request_with(relay, method, path, "").await
    }

    /// The same with a body.
    pub async fn request_with(
        &self,
        node: SocketAddr,
        method: Method,
        path: &str,
        body: &str,
    ) -> io::Result<String> {
        let answer =
            tokio::time::timeout(self.timeout, self.converse(node, method, path, body)).await;
        answer.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "no answer"))?
    }

    /// Like [`Self::get`], for a thread that has no runtime.
    pub fn get_blocking(&self, relay: SocketAddr, path: &str) -> io::Result<String> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(self.get(relay, path))
    }

    async fn send(
        &self,
        relay: SocketAddr,
        request: Builder,
        body: &str,
    ) -> io::Result<Response<Incoming>> {
        let tls = TlsConnector::from(Arc::new(self.trust.clone().client_config()));
        let stream = tls.connect(relay.ip().into(), TcpStream::connect(relay).await?).await?;
        let (mut sender, connection) =
            http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        // It ends when the sender is dropped.
        tokio::spawn(connection.with_upgrades());
        let request = request
            .header(HOST, relay.to_string())
            .header(AUTHORIZATION, format!("Bearer {}", self.token))
            .body(body.to_owned())
            .map_err(io::Error::other)?;
        sender.send_request(request).await.map_err(io::Error::other)
    }

    async fn converse(
        &self,
        relay: SocketAddr,
        method: Method,
        path: &str,
        body: &str,
    ) -> io::Result<String> {
        let answer = self.send(relay, Request::builder().method(method).uri(path), body).await?;
        let succeeded = answer.status().is_success();
        let body = Limited::new(answer.into_body(), MAX_ANSWER_BYTES).collect().await;
        let text =
            String::from_utf8_lossy(&body.map_err(io::Error::other)?.to_bytes()).into_owned();
        if succeeded { Ok(text) } else { Err(io::Error::other(text.trim())) }
    }
}
