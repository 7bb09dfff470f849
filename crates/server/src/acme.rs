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
    Account, AuthorizationStatus, ChallengeType, Identifier, NewAccount, NewOrder, Order,
    OrderStatus, RetryPolicy,
};
use panorelay_ingest::bind_tcp;
use panorelay_node::http::{self, Room, Routers};
use panorelay_node::tls::Identity;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::data::{self, Folder};
use crate::origin::{origin, redirect_to};

/// How long the authority may take over one whole order.
const ORDER_TIMEOUT: Duration = Duration::from_secs(120);
/// The longest sleep between looks at the calendar, which may jump, and between failed renewals.
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);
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
    /// The key authorization of each token of the present order.
    answers: Arc<Mutex<HashMap<String, String>>>,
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
            answers: Arc::default(),
        };
        client.answer_challenges(listen, origin(&self.name, https_port))?;

        let file = client.certificate_file.clone();
        if validity(&file).is_none_or(|(_, end)| end <= SystemTime::now()) {
            tracing::info!(name = self.name, "ordering a certificate");
            client.order().await.with_context(|| {
                format!(
                    "cannot get a certificate. Does {} point here, with port 80 open?",
                    self.name
                )
            })?;
        }
        let identity = Identity::load(&file, &file)?;
        tokio::spawn(client.renew(identity.clone()));
        Ok((file, identity))
    }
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
        tokio::spawn(http::serve(
            listener,
            Identity::self_signed(),
            routers,
            Room::new(MAX_CLIENTS),
            MAX_STAY,
        ));
        Ok(())
    }

    /// Renews each certificate when a third of its life is left, as Let's Encrypt advises.
    async fn renew(self, identity: Identity) {
        loop {
            let now = SystemTime::now();
            let (start, end) = validity(&self.certificate_file).unwrap_or((now, now));
            let life = end.duration_since(start).unwrap_or_default();
            if let Ok(wait) = (end - life / 3).duration_since(now) {
                sleep(wait.min(CHECK_INTERVAL)).await;
                continue;
            }
            let file = &self.certificate_file;
            match self.order().await.and_then(|()| Ok(Identity::load(file, file)?)) {
                Ok(renewed) => {
                    identity.replace(&renewed);
                    tracing::info!("certificate renewed");
                }
                Err(error) => tracing::error!("cannot renew the certificate: {error:#}"),
            }
            sleep((life / 30).clamp(Duration::from_secs(1), CHECK_INTERVAL)).await;
        }
    }

    /// Gets a certificate, and writes it with its key.
    async fn order(&self) -> anyhow::Result<()> {
        let order = async {
            let names = [Identifier::Dns(self.acme.name.clone())];
            let mut order = self.account().await?.new_order(&NewOrder::new(&names)).await?;
            self.prove_name(&mut order).await?;
            let key = order.finalize().await?;
            anyhow::Ok(order.poll_certificate(&RetryPolicy::default()).await? + "\n" + &key)
        };
        let pem =
            timeout(ORDER_TIMEOUT, order).await.context("the authority does not answer")??;
        Ok(data::replace(&self.certificate_file, &pem)?)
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

    async fn account(&self) -> anyhow::Result<Account> {
        let builder = match &self.acme.authorities {
            Some(path) => Account::builder_with_root(path)?,
            None => Account::builder()?,
        };
        if let Ok(json) = fs::read(&self.account_file) {
            return Ok(builder.from_credentials(serde_json::from_slice(&json)?).await?);
        }
        let request =
            NewAccount { contact: &[], terms_of_service_agreed: true, only_return_existing: false };
        let (account, credentials) =
            builder.create(&request, self.acme.directory.clone(), None).await?;
        data::replace(&self.account_file, &serde_json::to_string(&credentials)?)?;
        Ok(account)
    }
}

/// From when until when the first certificate in a PEM file is valid.
fn validity(file: &Path) -> Option<(SystemTime, SystemTime)> {
    let (_, pem) = x509_parser::pem::parse_x509_pem(&fs::read(file).ok()?).ok()?;
    let validity = pem.parse_x509().ok()?.validity().clone();
    Some((validity.not_before.to_datetime().into(), validity.not_after.to_datetime().into()))
}
