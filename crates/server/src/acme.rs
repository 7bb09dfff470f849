//! A certificate from an ACME authority (RFC 8555), by the `http-01` challenge, renewed in time.

use std::collections::HashMap;
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};
use axum::http::{StatusCode, Uri};
use axum::routing::get;
use instant_acme::{
    Account, AccountBuilder, AuthorizationStatus, CertificateIdentifier, ChallengeType, Identifier,
    NewAccount, NewOrder, Order, OrderStatus, RetryPolicy, SuggestedWindow,
};
use panorelay_ingest::bind_tcp;
use panorelay_node::http::{self, Room, Routers};
use panorelay_node::tls::Identity;
use panorelay_node::vital;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::time::{sleep, timeout};

use crate::data::{self, Folder};
use crate::origin::{origin, redirect_to};

/// How long the authority may take over one whole order.
const ORDER_TIMEOUT: Duration = Duration::from_secs(120);
/// The longest sleep between looks at the wall clock, which may jump, and at the authority's advice.
const CHECK_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const FIRST_PAUSE: Duration = Duration::from_secs(60);
/// The longest pause between orders while there is no valid certificate.
const LONGEST_PAUSE_AT_START: Duration = Duration::from_secs(30 * 60);
const MAX_CLIENTS: usize = 256;
const MAX_STAY: Duration = Duration::from_secs(10);

/// A name, and the authority to ask for its certificate.
#[derive(Clone)]
pub struct Acme {
    /// The name in DNS.
    pub name: String,
    /// The URL of the authority's directory.
    pub directory: String,
    /// For a private authority, a PEM file: first the root of the directory's own certificate, and
    /// among all of them the root of those that it issues.
    pub authorities: Option<PathBuf>,
    /// The TCP port on which challenges are answered. Public authorities dial 80.
    pub http_port: u16,
}

struct Client {
    acme: Acme,
    account_file: PathBuf,
    certificate_file: PathBuf,
    /// How long it waits after one failed order.
    first_pause: Duration,
    /// The key authorization of each token of the present order.
    answers: Arc<Mutex<HashMap<String, String>>>,
}

struct Advice {
    certificate: CertificateIdentifier<'static>,
    /// When to renew it.
    due: SystemTime,
    ask_again: Duration,
}

impl Acme {
    /// Returns a valid certificate and its file, ordering one if the folder has none. From then on
    /// both are kept renewed, and plain HTTP is redirected to `https_port`.
    pub(crate) async fn start(
        &self,
        folder: &Folder,
        listen: IpAddr,
        https_port: u16,
    ) -> anyhow::Result<(PathBuf, Identity)> {
        // The ACME library takes its ciphers from the process's default.
        let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
        let directory: Uri = self.directory.parse().context("the ACME directory is not a URL")?;
        let home =
            folder.path("acme").join(directory.host().context("the ACME directory is not a URL")?);
        fs::create_dir_all(&home)?;
        let client = Client {
            acme: self.clone(),
            account_file: home.join("account.json"),
            certificate_file: home.join(format!("{}.pem", self.name)),
            first_pause: FIRST_PAUSE,
            answers: Arc::default(),
        };
        client.answer_challenges(listen, origin(&self.name, https_port))?;

        let file = client.certificate_file.clone();
        if validity(&file).is_none_or(|(_, end)| end <= SystemTime::now()) {
            tracing::info!(name = self.name, "ordering a certificate");
            client.order_in_turn(LONGEST_PAUSE_AT_START, None).await.with_context(|| {
                format!(
                    "cannot get a certificate. Does {} point here, with port 80 open?",
                    self.name
                )
            })?;
        } else if client.has_other_issuer() {
            tracing::info!(
                name = self.name,
                "ordering a certificate, since the authority has changed"
            );
            if let Err(error) = client.order_in_turn(Duration::ZERO, None).await {
                tracing::error!("keeping the former authority's certificate: {error:#}");
            }
        }
        let identity = Identity::load(&file, &file)?;
        vital::task("renewals", client.renew(identity.clone()));
        Ok((file, identity))
    }
}

/// Each pause is ten times the last. Let's Encrypt allows a name only five failed validations an hour.
fn pause_after(failures: u32, first: Duration) -> Duration {
    first * failures.checked_sub(1).map_or(0, |more| 10_u32.saturating_pow(more))
}

impl Client {
    fn answer_challenges(&self, listen: IpAddr, origin: String) -> anyhow::Result<()> {
        let answers = self.answers.clone();
        let answer = async move |axum::extract::Path(token): axum::extract::Path<String>| {
            answers.lock().get(&token).cloned().ok_or(StatusCode::NOT_FOUND)
        };
        let router = redirect_to(origin).route("/.well-known/acme-challenge/{token}", get(answer));
        let listener = bind_tcp(SocketAddr::new(listen, self.acme.http_port))?.try_into()?;
        let routers = Routers { private: router.clone(), exposed: router };
        vital::task(
            "challenges",
            http::serve(
                listener,
                Identity::self_signed(),
                routers,
                Room::new(MAX_CLIENTS),
                MAX_STAY,
            ),
        );
        Ok(())
    }

    /// Renews each certificate when the authority advises, or else when a third of its life is left.
    async fn renew(self, identity: Identity) {
        let (file, place_in_window) = (&self.certificate_file, fastrand::f64());
        loop {
            let (advice, now) = (self.advice(place_in_window).await.ok(), SystemTime::now());
            let (start, end) = validity(file).unwrap_or((now, now));
            let life = end.duration_since(start).unwrap_or_default();
            let pause = (life / 30).clamp(Duration::from_secs(1), CHECK_INTERVAL);
            let due = advice.as_ref().map_or(end - life / 3, |it| it.due.min(end - life / 10));
            if let Ok(wait) = due.duration_since(now) {
                let ask_again = advice.map_or(pause, |it| it.ask_again.clamp(pause / 360, pause));
                sleep(wait.min(ask_again)).await;
                continue;
            }
            let ordered = self.order_in_turn(pause, advice.map(|it| it.certificate)).await;
            match ordered.and_then(|()| Ok(Identity::load(file, file)?)) {
                Ok(renewed) => {
                    identity.replace(&renewed);
                    tracing::info!("certificate renewed");
                    sleep(pause).await;
                }
                Err(error) => tracing::error!("cannot renew the certificate: {error:#}"),
            }
        }
    }

    /// What the authority says about renewing the present certificate (RFC 9773).
    async fn advice(&self, place_in_window: f64) -> anyhow::Result<Advice> {
        let der = CertificateDer::from_pem_file(&self.certificate_file)?;
        let certificate =
            CertificateIdentifier::try_from(&der).map_err(anyhow::Error::msg)?.into_owned();
        let ask = async { anyhow::Ok(self.account().await?.renewal_info(&certificate).await?) };
        let (information, ask_again) = timeout(ORDER_TIMEOUT, ask).await??;
        let SuggestedWindow { start, end } = information.suggested_window;
        Ok(Advice { certificate, due: (start + (end - start) * place_in_window).into(), ask_again })
    }

    /// Orders after a pause that grows with each failure, up to `longest`. The failures are counted in a
    /// file, since a server without a certificate exits, and may be started again at once.
    async fn order_in_turn(
        &self,
        longest: Duration,
        replaces: Option<CertificateIdentifier<'static>>,
    ) -> anyhow::Result<()> {
        let file = self.certificate_file.with_extension("failures");
        let failures: u32 =
            fs::read_to_string(&file).ok().and_then(|it| it.parse().ok()).unwrap_or(0);
        let since =
            fs::metadata(&file).and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        let pause = pause_after(failures, self.first_pause).min(longest);
        if let Some(wait) = since.and_then(|since| pause.checked_sub(since)) {
            tracing::info!(
                failures,
                "waiting {:.0} s before asking the authority again. To ask at once, delete {} and restart",
                wait.as_secs_f64(),
                file.display()
            );
            sleep(wait).await;
        }
        // An authority refuses an order that replaces what a failed one has already.
        let outcome = self.order(replaces.filter(|_| failures == 0)).await;
        let failures = if outcome.is_ok() { 0 } else { failures.saturating_add(1) };
        if data::replace(&file, &failures.to_string()).is_err() && outcome.is_err() {
            sleep(longest).await;
        }
        outcome
    }

    /// Gets a certificate, and writes it with its key.
    async fn order(&self, replaces: Option<CertificateIdentifier<'static>>) -> anyhow::Result<()> {
        let order = async {
            let names = [Identifier::Dns(self.acme.name.clone())];
            let request = replaces.into_iter().fold(NewOrder::new(&names), NewOrder::replaces);
            let mut order = match self.account().await?.new_order(&request).await {
                Err(error) if is_about_account(&error) => {
                    tracing::warn!(%error, "making a new account with the authority");
                    self.new_account().await?.new_order(&NewOrder::new(&names)).await?
                }
                order => order?,
            };
            self.prove_name(&mut order).await?;
            let key = order.finalize().await?;
            anyhow::Ok(order.poll_certificate(&RetryPolicy::default()).await? + "\n" + &key)
        };
        let pem =
            timeout(ORDER_TIMEOUT, order).await.context("the authority does not answer")??;
        data::replace(&self.certificate_file, &pem)?;
        Ok(data::replace(&self.certificate_file.with_extension("issuer"), &self.issuer())?)
    }

    /// The authority's directory and roots, as they are kept beside each certificate.
    fn issuer(&self) -> String {
        let roots = self.acme.authorities.as_ref().and_then(|it| fs::read_to_string(it).ok());
        format!("{}\n{}", self.acme.directory, roots.unwrap_or_default())
    }

    /// Whether the certificate is known to have been ordered with other settings.
    fn has_other_issuer(&self) -> bool {
        let kept = fs::read_to_string(self.certificate_file.with_extension("issuer"));
        kept.is_ok_and(|it| it != self.issuer())
    }

    async fn prove_name(&self, order: &mut Order) -> anyhow::Result<()> {
        self.answers.lock().clear();
        let mut authorizations = order.authorizations();
        while let Some(authorization) = authorizations.next().await {
            let mut authorization = authorization?;
            if authorization.status == AuthorizationStatus::Pending {
                let challenge = authorization.challenge(ChallengeType::Http01);
                let mut challenge =
                    challenge.context("the authority offers no http-01 challenge")?;
                let answer = challenge.key_authorization().as_str().to_owned();
                self.answers.lock().insert(challenge.token.clone(), answer);
                challenge.set_ready().await?;
            }
        }
        if order.poll_ready(&RetryPolicy::default()).await? != OrderStatus::Ready {
            bail!("the authority could not verify the name");
        }
        Ok(())
    }

    fn builder(&self) -> Result<AccountBuilder, instant_acme::Error> {
        self.acme.authorities.as_ref().map_or_else(Account::builder, Account::builder_with_root)
    }

    /// The account in the file. An account holds nothing of worth, so one that is damaged, or is with another
    /// directory of the same host, is replaced.
    async fn account(&self) -> anyhow::Result<Account> {
        let json = fs::read(&self.account_file).unwrap_or_default();
        let stored: serde_json::Value = serde_json::from_slice(&json).unwrap_or_default();
        let is_current = stored["directory"] == self.acme.directory;
        match serde_json::from_value(stored) {
            Ok(credentials) if is_current => {
                Ok(self.builder()?.from_credentials(credentials).await?)
            }
            _ => self.new_account().await,
        }
    }

    async fn new_account(&self) -> anyhow::Result<Account> {
        let request =
            NewAccount { contact: &[], terms_of_service_agreed: true, only_return_existing: false };
        let (account, credentials) =
            self.builder()?.create(&request, self.acme.directory.clone(), None).await?;
        data::replace(&self.account_file, &serde_json::to_string(&credentials)?)?;
        Ok(account)
    }
}

/// Whether the authority has forgotten the account, or deactivated it (RFC 8555, 7.3.6).
fn is_about_account(error: &instant_acme::Error) -> bool {
    let instant_acme::Error::Api(problem) = error else { return false };
    let kind =
        problem.r#type.as_ref().and_then(|it| it.strip_prefix("urn:ietf:params:acme:error:"));
    matches!(kind, Some("accountDoesNotExist" | "unauthorized"))
}

/// From when until when the first certificate in a PEM file is valid.
fn validity(file: &Path) -> Option<(SystemTime, SystemTime)> {
    let (_, pem) = x509_parser::pem::parse_x509_pem(&fs::read(file).ok()?).ok()?;
    let validity = pem.parse_x509().ok()?.validity().clone();
    Some((validity.not_before.to_datetime().into(), validity.not_after.to_datetime().into()))
}

#[cfg(test)]
mod tests {
    use axum::routing::{any, post};
    use axum::{Json, Router};
    use serde_json::json;
    use tokio::net::TcpListener;
    use tokio::sync::mpsc;
    use tokio::time::Instant;

    use super::*;

    /// The client of a new authority, and the times of the orders that this refuses.
    async fn authority(folder: &Path) -> (Client, Identity, mpsc::UnboundedReceiver<Instant>) {
        let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
        let key = rcgen::KeyPair::generate().unwrap();
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        params.use_authority_key_identifier_extension = true;
        let file = folder.join("name.pem");
        fs::write(&file, params.self_signed(&key).unwrap().pem() + &key.serialize_pem()).unwrap();
        let (identity, listener) = (
            Identity::load(&file, &file).unwrap(),
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
        );
        let address = listener.local_addr().unwrap();
        let url = |path| format!("https://{address}/{path}");
        let directory = json!({ "newNonce": url("nonce"), "newAccount": url("account"), "newOrder": url("order"), "renewalInfo": url("advice") });
        let advice = json!({ "suggestedWindow": { "start": "2020-01-01T00:00:00Z", "end": "2020-01-02T00:00:00Z" } });
        let (ordered, orders) = mpsc::unbounded_channel();
        let refuse = async move || {
            ordered.send(Instant::now()).map(|()| StatusCode::SERVICE_UNAVAILABLE).unwrap()
        };
        let router = Router::new()
            .route("/directory", get(Json(directory)))
            .route("/nonce", any([("replay-nonce", "AAAA")]))
            .route("/account", post(([("location", url("me"))], "{}")))
            .route("/advice/{id}", get(([("retry-after", "21600")], Json(advice))))
            .route("/order", post(refuse));
        let routers = Routers { private: router, exposed: Router::new() };
        tokio::spawn(http::serve(
            listener,
            identity.clone(),
            routers,
            Room::new(MAX_CLIENTS),
            MAX_STAY,
        ));

        let acme = Acme {
            name: "name".into(),
            directory: url("directory"),
            authorities: Some(file.clone()),
            http_port: 0,
        };
        let account_file = folder.join("account.json");
        let client = Client {
            acme,
            account_file,
            certificate_file: file,
            first_pause: Duration::from_millis(500),
            answers: Arc::default(),
        };
        (client, identity, orders)
    }

    #[tokio::test]
    async fn an_account_is_kept_until_the_directory_changes() {
        let folder = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            let (client, ..) = authority(folder.path()).await;
            let id = client.acme.directory.replace("directory", "me");
            assert_eq!(client.account().await.unwrap().id(), id);
            let stored = fs::read(&client.account_file).unwrap();
            client.account().await.unwrap();
            assert_eq!(fs::read(&client.account_file).unwrap(), stored);
        }
    }

    #[tokio::test]
    async fn a_young_certificate_is_renewed_if_its_authority_says_so_with_ever_longer_pauses() {
        let folder = tempfile::tempdir().unwrap();
        let (client, identity, mut orders) = authority(folder.path()).await;
        tokio::spawn(client.renew(identity));
        let mut times = Vec::new();
        for _ in 0..3 {
            times.push(timeout(ORDER_TIMEOUT, orders.recv()).await.unwrap().unwrap());
        }
        assert!(
            (times[1] - times[0]).as_secs_f64() > 0.4 && (times[2] - times[1]).as_secs_f64() > 4.9
        );
    }

    #[test]
    fn orders_that_keep_failing_stay_under_five_an_hour() {
        let mut times = vec![Duration::ZERO];
        for failures in 1..40 {
            times.push(
                times[times.len() - 1]
                    + pause_after(failures, FIRST_PAUSE).min(LONGEST_PAUSE_AT_START),
            );
        }
        assert_eq!((pause_after(0, FIRST_PAUSE), times[1].as_secs()), (Duration::ZERO, 60));
        assert!(times.windows(5).all(|five| (five[4] - five[0]).as_secs() > 3600), "{times:?}");
    }
}
