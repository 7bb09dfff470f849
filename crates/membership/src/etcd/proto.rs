//! Those fields of etcd's messages that membership uses, so that building needs no `protoc`.

use prost::Message;

/// `RangeRequest` and `WatchCreateRequest`. The former leaves `from_revision` at 0.
#[derive(Message)]
pub struct Range {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    end: Vec<u8>,
    #[prost(int64, tag = "3")]
    from_revision: i64,
}

impl Range {
    pub fn under(prefix: &str, from_revision: i64) -> Self {
        Self { key: prefix.into(), end: prefix_end(prefix.as_bytes()), from_revision }
    }
}

/// A key beyond all that start with `prefix`. No byte of UTF-8 is as high as its last.
pub fn prefix_end(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[0xff]].concat()
}

/// `PutRequest`.
#[derive(Message)]
pub struct Put {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub value: Vec<u8>,
    #[prost(int64, tag = "3")]
    pub lease: i64,
}

/// `Compare`, of the revision at which a key last changed. That is 0 if there is no such key.
#[derive(Message)]
pub struct Unchanged {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "vec", tag = "3")]
    key: Vec<u8>,
    #[prost(int64, tag = "6")]
    revision: i64,
}

impl Unchanged {
    pub fn since(key: Vec<u8>, revision: i64) -> Self {
        const MOD: i32 = 2;
        Self { target: MOD, key, revision }
    }
}

/// A request of one number: a new lease's life, a lease's id, or the revision to compact at.
#[derive(Message)]
pub struct Number {
    #[prost(int64, tag = "1")]
    pub value: i64,
}

#[derive(Message)]
pub struct WatchRequest {
    #[prost(message, required, tag = "1")]
    pub create: Range,
}

/// `ResponseHeader`.
#[derive(Message)]
pub struct Header {
    #[prost(int64, tag = "3")]
    pub revision: i64,
    #[prost(uint64, tag = "4")]
    pub raft_term: u64,
}

/// Any response of which only the header is read.
#[derive(Message)]
pub struct Done {
    #[prost(message, required, tag = "1")]
    pub header: Header,
}

/// `LeaseGrantResponse` and `LeaseKeepAliveResponse`.
#[derive(Message)]
pub struct Lease {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(int64, tag = "2")]
    pub id: i64,
    #[prost(int64, tag = "3")]
    pub life_s: i64,
}

/// `RangeResponse`.
#[derive(Message)]
pub struct Listing {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub records: Vec<Record>,
}

/// `KeyValue`. A deleted key has an empty value.
#[derive(Message)]
pub struct Record {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(int64, tag = "3")]
    pub revision: i64,
    #[prost(bytes = "vec", tag = "5")]
    pub value: Vec<u8>,
}

/// `WatchResponse`.
#[derive(Message)]
pub struct Changes {
    /// Above all when etcd has forgotten the revisions that were asked for.
    #[prost(bool, tag = "4")]
    pub cancelled: bool,
    #[prost(message, repeated, tag = "11")]
    pub events: Vec<Event>,
}

#[derive(Message)]
pub struct Event {
    #[prost(message, required, tag = "2")]
    pub record: Record,
}

/// `StatusResponse`.
#[derive(Message)]
pub struct MemberStatus {
    #[prost(uint64, tag = "5")]
    pub raft_index: u64,
}
