//! A transaction of the store's interface as etcd's `Txn`, and its answer back.

use panorelay_store::{Applied, Entry, FlatRead, Op, Outcome, Page, Revision, Term};
use prost::{Message, Oneof};

use panorelay_membership::etcd::proto::{Done, Header, Put, Record, Unchanged, prefix_end};
use panorelay_membership::etcd::{Client, EtcdError};

/// After so many wrong guesses at a read's branches, etcd is left to choose them.
const GUESSES: usize = 3;

/// Runs a transaction on the keys under `prefix`.
pub(super) async fn run(client: &Client, prefix: &str, ops: &[Op]) -> Result<Applied, EtcdError> {
    let has_branches = ops.iter().any(|op| matches!(op, Op::If { .. }));
    if let Some(mut flat) = FlatRead::new(ops).filter(|_| has_branches) {
        for _ in 0..GUESSES {
            let Some(reads) = flat.reads() else { break };
            let applied = ask(client, prefix, reads).await?;
            if let Some(outcomes) = flat.outcomes(&applied.outcomes) {
                return Ok(Applied { outcomes, ..applied });
            }
        }
    }
    ask(client, prefix, ops).await
}

async fn ask(client: &Client, prefix: &str, ops: &[Op]) -> Result<Applied, EtcdError> {
    let request = TxnRequest { success: encode(prefix, ops), ..TxnRequest::default() };
    let response: TxnResponse = client.clone().ask("/etcdserverpb.KV/Txn", request).await?;
    let applied = response.header.zip(decode(prefix, ops, response.responses));
    let (header, outcomes) = applied.ok_or(EtcdError("its answer does not fit".into()))?;
    Ok(Applied {
        revision: Revision(header.revision as u64),
        term: Term(header.raft_term),
        outcomes,
    })
}

fn encode(prefix: &str, ops: &[Op]) -> Vec<RequestOp> {
    let full = |key: &str| [prefix, key].concat().into_bytes();
    let request = |op: &Op| match op {
        Op::Get(key) => Request::Range(RangeRequest { key: full(key), ..RangeRequest::default() }),
        Op::List(list) => Request::Range(RangeRequest {
            key: full(&list.start()),
            range_end: prefix_end(&full(&list.prefix)),
            limit: list.limit as i64,
            // With any filter at all, etcd reads the whole range before it applies the limit.
            min_mod_revision: match list.changed_after {
                Revision::ABSENT => 0,
                Revision(after) => after as i64 + 1,
            },
        }),
        Op::Put(key, value) => Request::Put(Put { key: full(key), value: value.clone(), lease: 0 }),
        Op::Delete(key) => Request::Delete(DeleteRangeRequest { key: full(key) }),
        Op::If { unchanged, then, otherwise } => Request::Txn(TxnRequest {
            compare: Vec::from_iter(
                unchanged.iter().map(|(key, at)| Unchanged::since(full(key), at.0 as i64)),
            ),
            success: encode(prefix, then),
            failure: encode(prefix, otherwise),
        }),
    };
    ops.iter().map(|op| RequestOp { request: Some(request(op)) }).collect()
}

fn decode(prefix: &str, ops: &[Op], responses: Vec<ResponseOp>) -> Option<Vec<Outcome>> {
    let entry = |record: Record| {
        let key = str::from_utf8(&record.key).ok()?.strip_prefix(prefix)?.to_owned();
        Some(Entry { key, value: record.value, revision: Revision(record.revision as u64) })
    };
    let entries = |records: Vec<Record>| records.into_iter().map(entry).collect::<Option<Vec<_>>>();
    let outcome = |(op, answer): (&Op, ResponseOp)| {
        Some(match (op, answer.response?) {
            (Op::Get(_), Response::Range(range)) => Outcome::Got(entries(range.kvs)?.pop()),
            (Op::List(_), Response::Range(range)) => {
                Outcome::Listed(Page { entries: entries(range.kvs)?, has_more: range.more })
            }
            (Op::Put(..), Response::Put(_)) | (Op::Delete(_), Response::Delete(_)) => {
                Outcome::Written
            }
            (Op::If { then, .. }, Response::Txn(nested)) if nested.succeeded => {
                Outcome::Then(decode(prefix, then, nested.responses)?)
            }
            (Op::If { otherwise, .. }, Response::Txn(nested)) => {
                Outcome::Otherwise(decode(prefix, otherwise, nested.responses)?)
            }
            _ => return None,
        })
    };
    (ops.len() == responses.len()).then(|| ops.iter().zip(responses).map(outcome).collect())?
}

// The messages have the names that they have in etcd's `rpc.proto`.

#[derive(Message)]
struct TxnRequest {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Unchanged>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<RequestOp>,
    #[prost(message, repeated, tag = "3")]
    failure: Vec<RequestOp>,
}

#[derive(Message)]
struct RequestOp {
    #[prost(oneof = "Request", tags = "1, 2, 3, 4")]
    request: Option<Request>,
}

#[derive(Oneof)]
enum Request {
    #[prost(message, tag = "1")]
    Range(RangeRequest),
    #[prost(message, tag = "2")]
    Put(Put),
    #[prost(message, tag = "3")]
    Delete(DeleteRangeRequest),
    #[prost(message, tag = "4")]
    Txn(TxnRequest),
}

#[derive(Message)]
struct RangeRequest {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    range_end: Vec<u8>,
    #[prost(int64, tag = "3")]
    limit: i64,
    #[prost(int64, tag = "10")]
    min_mod_revision: i64,
}

#[derive(Message)]
struct DeleteRangeRequest {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
}

#[derive(Message)]
struct TxnResponse {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(bool, tag = "2")]
    succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    responses: Vec<ResponseOp>,
}

#[derive(Message)]
struct ResponseOp {
    #[prost(oneof = "Response", tags = "1, 2, 3, 4")]
    response: Option<Response>,
}

#[derive(Oneof)]
enum Response {
    #[prost(message, tag = "1")]
    Range(RangeResponse),
    #[prost(message, tag = "2")]
    Put(Done),
    #[prost(message, tag = "3")]
    Delete(Done),
    #[prost(message, tag = "4")]
    Txn(TxnResponse),
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = "2")]
    kvs: Vec<Record>,
    #[prost(bool, tag = "3")]
    more: bool,
}
