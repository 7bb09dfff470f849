//! The calls of etcd's gRPC API that membership and the catalog need.

use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use futures_util::{StreamExt, stream};
use tokio::sync::{oneshot, watch};
use tonic::client::Grpc;
use tonic::metadata::MetadataValue;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity, Uri};
use tonic::{Request, Streaming};
use tonic_prost::ProstCodec;

use super::proto::*;

/// How long a connection or an answer may take, before another of etcd's members is tried.
pub const TIMEOUT: Duration = Duration::from_secs(3);
/// The longest answer: a list of many thousands of members, or a few pages of large records.
pub const MAX_ANSWER_BYTES: usize = 64 << 20;

/// What went wrong between a relay and etcd.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct EtcdError(pub String);

impl EtcdError {
    /// The innermost cause is the one that an operator can act on.
    fn from_cause(error: impl Error) -> Self {
        let mut cause: &dyn Error = &error;
        while let Some(deeper) = cause.source() {
            cause = deeper;
        }
        Self(cause.to_string())
    }
}

/// The PEM files for `https` URLs. They are read for each connection, so renewals take effect.
#[derive(Clone, Debug, Default)]
pub struct Tls {
    /// The authorities that sign etcd's certificates. If none, the system's.
    pub authorities: Option<PathBuf>,
    /// The certificate to show to etcd, and its key.
    pub identity: Option<(PathBuf, PathBuf)>,
}

impl Tls {
    pub(super) fn load(&self) -> io::Result<ClientTlsConfig> {
        let read = |path: &PathBuf| {
            fs::read(path).map_err(|why| io::Error::other(format!("{}: {why}", path.display())))
        };
        let config = match &self.authorities {
            Some(path) => ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read(path)?)),
            None => ClientTlsConfig::new().with_native_roots(),
        };
        Ok(match &self.identity {
            Some((chain, key)) => config.identity(Identity::from_pem(read(chain)?, read(key)?)),
            None => config,
        })
    }
}

/// One connection to one of etcd's members.
#[derive(Clone)]
pub struct Client {
    grpc: Grpc<Channel>,
    /// Is told of each answer.
    observer: Option<watch::Sender<()>>,
}

impl Client {
    /// Connects to one member of etcd.
    pub async fn connect(url: &Uri, tls: &Tls) -> Result<Self, EtcdError> {
        // TCP may wait 2 s before its third SYN. Dialling anew finds the end of an outage sooner.
        let mut endpoint = Endpoint::from(url.clone()).connect_timeout(TIMEOUT / 2);
        if url.scheme_str() == Some("https") {
            let config = tls.load().map_err(EtcdError::from_cause)?;
            endpoint = endpoint.tls_config(config).map_err(EtcdError::from_cause)?;
        }
        let channel = promptly(endpoint.connect()).await?;
        let grpc = Grpc::new(channel).max_decoding_message_size(MAX_ANSWER_BYTES);
        Ok(Self { grpc, observer: None })
    }

    /// The same connection, and what changes whenever a request through it or its clones is answered.
    pub fn observed(&self) -> (Self, watch::Receiver<()>) {
        let (observer, answers) = watch::channel(());
        (Self { grpc: self.grpc.clone(), observer: Some(observer) }, answers)
    }

    /// Every key under a prefix.
    pub async fn list(&mut self, prefix: &str) -> Result<Listing, EtcdError> {
        self.ask("/etcdserverpb.KV/Range", Range::under(prefix, 0)).await
    }

    /// Writes a key that lasts as long as a lease. Returns the revision that has it.
    pub async fn put(&mut self, key: String, value: Vec<u8>, lease: i64) -> Result<i64, EtcdError> {
        let put = Put { key: key.into(), value, lease };
        Ok(self.ask::<Done>("/etcdserverpb.KV/Put", put).await?.header.revision)
    }

    /// Makes a lease, and returns its number.
    pub async fn grant(&mut self, life: Duration) -> Result<i64, EtcdError> {
        let life_s = Number { value: life.as_secs() as i64 };
        Ok(self.ask::<Lease>("/etcdserverpb.Lease/LeaseGrant", life_s).await?.id)
    }

    /// Returns etcd's revision, or none if the lease has expired.
    pub async fn renew(&mut self, lease: i64) -> Result<Option<i64>, EtcdError> {
        let path = "/etcdserverpb.Lease/LeaseKeepAlive";
        let lease: Lease = self.ask(path, Number { value: lease }).await?;
        Ok((lease.life_s > 0).then_some(lease.header.revision))
    }

    /// Ends a lease.
    pub async fn revoke(&mut self, lease: i64) -> Result<Done, EtcdError> {
        self.ask("/etcdserverpb.Lease/LeaseRevoke", Number { value: lease }).await
    }

    /// Every change under a prefix after a revision.
    pub async fn watch(&mut self, prefix: &str, after: i64) -> Result<Watch, EtcdError> {
        self.watch_all(&[prefix.into()], after + 1).await
    }

    /// Every change under any of the prefixes, from a revision on, or with 0 from now on.
    pub async fn watch_all(&mut self, prefixes: &[String], from: i64) -> Result<Watch, EtcdError> {
        let create = |prefix: &String| WatchRequest { create: Range::under(prefix, from) };
        let requests = Vec::from_iter(prefixes.iter().map(create));
        let (open, dropped) = oneshot::channel::<()>();
        let requests = stream::iter(requests).chain(stream::pending()).take_until(dropped);
        Ok(Watch { changes: self.open("/etcdserverpb.Watch/Watch", requests).await?, _open: open })
    }

    /// Drops the history from before a revision.
    pub async fn compact(&mut self, revision: i64) -> Result<Done, EtcdError> {
        self.ask("/etcdserverpb.KV/Compact", Number { value: revision }).await
    }

    /// The index of the last entry of the Raft log that the member knows to be committed.
    pub async fn raft_index(&mut self) -> Result<u64, EtcdError> {
        Ok(self.ask::<MemberStatus>("/etcdserverpb.Maintenance/Status", ()).await?.raft_index)
    }

    /// Sends one request, and waits for its answer.
    pub async fn ask<A: prost::Message + Default + 'static>(
        &mut self,
        path: &'static str,
        question: impl prost::Message + 'static,
    ) -> Result<A, EtcdError> {
        let mut answers = self.open(path, stream::iter([question])).await?;
        let answer = promptly(answers.message()).await?;
        // Reading to the end closes the stream without a reset.
        promptly(answers.trailers()).await?;
        self.observer.iter().for_each(|it| it.send_replace(()));
        answer.ok_or_else(|| EtcdError("no answer".into()))
    }

    async fn open<A: prost::Message + Default + 'static>(
        &mut self,
        path: &'static str,
        questions: impl stream::Stream<Item: prost::Message + 'static> + Send + 'static,
    ) -> Result<Streaming<A>, EtcdError> {
        let mut request = Request::new(questions);
        // A member of etcd that is cut off from the rest then fails, instead of keeping quiet.
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
        promptly(self.grpc.ready()).await?;
        let path = path.parse().expect("the paths are fixed");
        Ok(promptly(self.grpc.streaming(request, path, ProstCodec::default())).await?.into_inner())
    }
}

/// Changes, as they happen.
pub struct Watch {
    changes: Streaming<Changes>,
    /// Its drop ends the stream of requests, which would otherwise keep the connection open for ever.
    _open: oneshot::Sender<()>,
}

impl Watch {
    /// The next changes. The first answers may have none.
    pub async fn next(&mut self) -> Result<Changes, EtcdError> {
        let changes = self.changes.message().await.map_err(EtcdError::from_cause)?;
        changes.ok_or_else(|| EtcdError("the watch has ended".into()))
    }
}

async fn promptly<T>(work: impl Future<Output = Result<T, impl Error>>) -> Result<T, EtcdError> {
    match tokio::time::timeout(TIMEOUT, work).await {
        Ok(result) => result.map_err(EtcdError::from_cause),
        Err(_) => Err(EtcdError(format!("no answer within {TIMEOUT:?}"))),
    }
}
