//! Who asks, about which call, and whether the same has been asked before.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{FromRequestParts, Path, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use panorelay_node::http::bearer;
use panorelay_node::keys::{Keys, Scope, claimed_call, signed_part};
use panorelay_proto::access::{Authority, Right, Withdrawal};
use panorelay_proto::call::{BadCallName, CallName};
use panorelay_proto::decisions::MAX_RULED;
use panorelay_proto::room::{CallState, Order};
use serde::Deserialize;
use utoipa::IntoParams;

use super::answer::{Answer, Failure, MAX_BODY_BYTES, conflict, invalid, not_found, unauthorized};
use crate::rooms;
use crate::site::{OWNER_RIGHTS, Site};
use panorelay_control::{Call, ClosedBy};

/// The pages know this error by its words.
pub const DELETED: &str = "the call has been deleted";
/// How many of the last requests about a call are recognised when they are sent again.
const REMEMBERED_REQUESTS: usize = 32;

/// An order that is overtaken this soon is given again. Its asker still waits, so the other was no later order of its.
const CONCURRENT: Duration = Duration::from_secs(1);

/// The header by which a retry is recognised.
#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Idempotency-Key"))]
pub struct IdempotencyKey(
    /// Any text that is new for each action. The same request with the same key acts only once.
    #[allow(dead_code, reason = "it only describes the header")]
    Option<String>,
);

/// The call that a path names.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Named {
    /// The call's name.
    #[param(value_type = String, pattern = "^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$")]
    pub name: CallName,
}

/// The hash of a request that has an [`IdempotencyKey`].
#[derive(Clone)]
struct Digest(String);

/// Gives such a request its [`Digest`], and refuses any whose body is too large.
pub async fn identify_request(request: Request, next: Next) -> Answer<Response> {
    let (mut head, body) = request.into_parts();
    let why = || format!("the body is cut short, or has over {MAX_BODY_BYTES} bytes");
    let body = axum::body::to_bytes(body, MAX_BODY_BYTES).await;
    let body = body.map_err(|_| Failure(StatusCode::PAYLOAD_TOO_LARGE, why()))?;
    if let Some(key) = head.headers.get("idempotency-key") {
        let line = format!("\n{} {}\n", head.method, head.uri.path());
        let hash = blake3::hash(&[key.as_bytes(), line.as_bytes(), &body].concat());
        head.extensions.insert(Digest(format!("{:.20}", hash.to_hex())));
    }
    Ok(next.run(Request::from_parts(head, body.into())).await)
}

/// The bearer of a token that may do everything to some calls.
pub struct Owner {
    pub scope: Scope,
    /// What recognises a retry of its request.
    pub request: Option<String>,
    keys: Arc<Keys>,
    /// The viewer that its token names.
    viewer: Option<String>,
}

impl Owner {
    /// Whether it may do everything to this call. One call of its scope may have revoked its name.
    pub fn owns(&self, name: &CallName) -> bool {
        let is_revoked = |viewer: &String| {
            let call = self.keys.calls().get(&name.without_notebook());
            call.is_some_and(|it| it.rules.revoked_viewers.contains(viewer))
        };
        self.scope.covers(Some(name)) && !self.viewer.as_ref().is_some_and(is_revoked)
    }

    pub fn check(&self, name: &CallName) -> Answer<()> {
        if name.is_notebook() {
            return Err(invalid(BadCallName.to_string()));
        }
        match self.owns(name) {
            true => Ok(()),
            false if self.scope.covers(Some(name)) => {
                Err(unauthorized(Withdrawal::Revoked.to_string()))
            }
            false => Err(unauthorized("the token is not for this call")),
        }
    }
}

impl FromRequestParts<Arc<Site>> for Owner {
    type Rejection = Failure;

    async fn from_request_parts(head: &mut Parts, site: &Arc<Site>) -> Answer<Self> {
        let (keys, token) = (site.keys.clone(), bearer(&head.headers));
        let scope = keys.owned(token, &OWNER_RIGHTS).map_err(unauthorized)?;
        Ok(Self { scope, request: digest(head), viewer: keys.viewer(token), keys })
    }
}

fn digest(head: &Parts) -> Option<String> {
    head.extensions.get().map(|Digest(it)| it.clone())
}

/// A request about one call that exists. As an extractor, it is the owner's, with the name in its path.
pub struct Target {
    pub site: Arc<Site>,
    pub name: CallName,
    /// The record when the request came.
    pub call: Arc<Call>,
    pub asker: ClosedBy,
    request: Option<String>,
}

/// A request by the token of a guide's link, which names the call. A stream key will not do: RTMP
/// sends it in the clear.
pub struct Guided(pub Target);

impl FromRequestParts<Arc<Site>> for Target {
    type Rejection = Failure;

    async fn from_request_parts(head: &mut Parts, site: &Arc<Site>) -> Answer<Self> {
        let owner = Owner::from_request_parts(head, site).await?;
        let named = Path::<Named>::from_request_parts(head, site).await;
        let name = named.map_err(|it| Failure(it.status(), it.body_text()))?.0.name;
        owner.check(&name)?;
        let missing = || not_found("there is no such call");
        let call = site.directory.read(&name).await?.ok_or_else(missing)?;
        let target =
            Self { site: site.clone(), name, call, asker: ClosedBy::Owner, request: owner.request };
        (!target.call.rules.deleted || target.is_retry()).then_some(target).ok_or_else(missing)
    }
}

impl FromRequestParts<Arc<Site>> for Guided {
    type Rejection = Failure;

    async fn from_request_parts(head: &mut Parts, site: &Arc<Site>) -> Answer<Self> {
        let stranger = || unauthorized("that is not the token of a guide's link");
        let token = bearer(&head.headers);
        let name =
            claimed_call(token).filter(|_| site.keys.has_signed(token)).ok_or_else(stranger)?;
        let call = site.directory.read(&name).await?;
        let call = call.filter(|it| it.guide_token == signed_part(token)).ok_or_else(stranger)?;
        if call.rules.deleted {
            return Err(unauthorized(DELETED));
        }
        site.keys.verify(token, Some(&name), Right::Guide).map_err(unauthorized)?;
        Ok(Self(Target {
            site: site.clone(),
            name,
            call,
            asker: ClosedBy::Guide,
            request: digest(head),
        }))
    }
}

impl Target {
    /// Whether its stream key and its links have stopped working.
    pub fn has_expired(&self) -> bool {
        self.call.expires_s < self.site.keys.now().secs()
    }

    /// What recognises a retry of the request.
    pub fn request(&self) -> Option<&str> {
        self.request.as_deref()
    }

    /// Whether the request has been carried out before.
    pub fn is_retry(&self) -> bool {
        self.has_changed(&self.call)
    }

    /// Whether this record shows that.
    pub fn has_changed(&self, call: &Call) -> bool {
        self.request.as_ref().is_some_and(|it| call.changed_by.contains(it))
    }

    /// Changes the record and notes the request as done, in one step, unless it is done already.
    pub async fn commit(&self, change: impl Fn(&mut Call)) -> Answer {
        let change = |call: &mut Call| {
            if self.has_changed(call) {
                return Ok(());
            }
            let withdrawn = call.rules.count();
            change(call);
            // Guides leave room for the owner to revoke them.
            let most = if self.asker == ClosedBy::Owner { MAX_RULED } else { MAX_RULED / 2 };
            if call.rules.count() > withdrawn.max(most) {
                let why =
                    format!("a call can have {most} revoked tokens and viewers: make a new call");
                return Err(conflict(why));
            }
            self.request.iter().for_each(|it| call.changed_by.push_front(it.clone()));
            call.changed_by.truncate(REMEMBERED_REQUESTS);
            Ok(())
        };
        self.site.directory.update(&self.name, change).await?;
        Ok(StatusCode::NO_CONTENT)
    }

    /// Has the relays carry out an order, unless the request is done already.
    pub async fn order(&self, order: Order) -> Answer<()> {
        let Some(state) = self.order_in_turn(order).await? else { return Ok(()) };
        if state.overtaken {
            return Err(conflict("a later decision has overtaken that, and stands"));
        }
        if state.saturated {
            return Err(conflict(format!(
                "a run of a call can have rulings on {MAX_RULED} people"
            )));
        }
        let why = "the camera's relays or the catalog have yet to confirm that, and it may not hold at relays \
                   that are silent: send it again once they are back, or given up with `panorelay catalog remove-relay`";
        if state.pending {
            return Err(io::Error::other(why).into());
        }
        // The record is what outlasts the catalog.
        rooms::reconcile(&self.site.directory, &self.name).await?;
        Ok(())
    }

    /// This node or the relay may stand still at any point, while a retry is carried out and then undone. So an order
    /// names the decision that it replaces, which is read before it is known that no retry has been carried out.
    async fn order_in_turn(&self, order: Order) -> io::Result<Option<CallState>> {
        let (Site { directory, cluster, .. }, name) = (&*self.site, &self.name);
        if self.is_retry() {
            return Ok(None);
        }
        let Some(decision) = order.decision() else {
            return cluster.order(name, order).await.map(Some);
        };
        let began = Instant::now();
        loop {
            let in_turn = match rooms::read(directory, std::slice::from_ref(name)).await {
                Ok(read) => Order::After { decision, rival_ms: read[0].room.rival_ms(decision) },
                Err(error) if order.loosens() => return Err(error),
                Err(_) => order,
            };
            if self.request.is_some() && in_turn != order {
                let call = directory.read(name).await?;
                if call.is_some_and(|it| self.has_changed(&it)) {
                    return Ok(None);
                }
            }
            let state = cluster.order(name, in_turn).await?;
            if !state.overtaken || began.elapsed() > CONCURRENT {
                return Ok(Some(state));
            }
        }
    }
}
