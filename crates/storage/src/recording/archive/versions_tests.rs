//! A bucket that keeps versions.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use panorelay_proto::recording::{Archived, Manifest};
use parking_lot::Mutex;

use super::layout::{FRAMES, Folders, TOMBSTONE};
use super::{Archive, Threads};
use crate::recording::tests::{key, manifest};

/// The version that a plain deletion adds on S3.
const MARKER: &str = "marker";

/// Reads a whole request.
fn request_line(stream: &TcpStream) -> std::io::Result<String> {
    let mut reader = BufReader::new(stream);
    let head =
        Vec::from_iter((&mut reader).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
    let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    reader.read_exact(&mut vec![0; length.unwrap_or(0)])?;
    Ok(head[0].clone())
}

/// Answers one request as S3 would, if the take had one object with these versions.
fn answer(stream: &TcpStream, versions: &mut Vec<&str>, may_delete: bool) -> std::io::Result<()> {
    let (line, object) =
        (request_line(stream)?, format!("{}/object", Folders::of(&key()).frames()));
    let is_of_take = line.contains(FRAMES)
        && line.replace("%2F", "/").contains(Folders::of(&key()).frames().as_ref());
    let is_shown = versions.first().is_some_and(|&it| it != MARKER);
    let (status, version, body) = match line.split(' ').next().unwrap() {
        "PUT" => (200, "t", String::new()),
        "HEAD" if line.contains(TOMBSTONE) => (200, "t", json()),
        "HEAD" if is_of_take && is_shown => (200, versions[0], String::new()),
        "GET" if line.contains("versions=") && is_of_take => {
            (200, "", versions.iter().map(|it| format!("<Version>{it}</Version>")).collect())
        }
        "GET" if line.contains("list-type") => {
            let entry = format!(
                "<Contents><Key>{object}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            );
            (
                200,
                "",
                format!(
                    "<ListBucketResult>{}</ListBucketResult>",
                    if is_of_take && is_shown { &entry } else { "" }
                ),
            )
        }
        "POST" => {
            versions.insert(0, MARKER);
            (
                200,
                "",
                format!("<DeleteResult><Deleted><Key>{object}</Key></Deleted></DeleteResult>"),
            )
        }
        "DELETE" if may_delete => {
            versions.retain(|it| !line.contains(&format!("?versionId={it} ")));
            (204, "", String::new())
        }
        "DELETE" => (403, "", String::new()),
        _ => (404, "", String::new()),
    };
    // An object from before the bucket kept versions has this one, which is not named.
    let version =
        if version == "null" { String::new() } else { format!("x-amz-version-id: {version}\r\n") };
    let headers =
        format!("connection: close\r\netag: \"1\"\r\n{version}content-length: {}", body.len());
    write!(
        &mut { stream },
        "HTTP/1.1 {status} X\r\n{headers}\r\n\r\n{}",
        if line.starts_with("HEAD") { "" } else { &body }
    )
}

fn tombstone() -> Manifest {
    Manifest { deleted: true, ..*manifest() }
}

fn json() -> String {
    serde_json::to_string(&tombstone()).unwrap()
}

/// The outcome of erasing an object with these versions on S3, and the versions that are left.
fn erase_on_s3(
    history: &[&'static str],
    may_delete: bool,
) -> (object_store::Result<Archived>, Vec<&'static str>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_access_key_id("id")
        .with_secret_access_key("secret")
        .with_bucket_name("bucket");
    let versions = Arc::new(Mutex::new(history.to_vec()));
    let kept = versions.clone();
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| _ = answer(&it, &mut kept.lock(), may_delete))
    });
    let archive = Archive::in_s3(builder, Default::default()).unwrap();
    let outcome = Threads::start().unwrap().block_on(archive.erase(&tombstone()));
    (outcome, versions.lock().clone())
}

#[test]
fn a_deletion_erases_every_version_and_leaves_no_marker_or_fails() {
    let histories: [&[_]; 3] = [&["new", "old"], &["new", "null"], &["null"]];
    for (history, may_delete) in histories.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (outcome, left) = erase_on_s3(history, may_delete);
        assert_eq!([outcome.is_ok(), left.is_empty()], [may_delete; 2], "{outcome:?}");
        assert!(!outcome.is_ok_and(|it| it.is_restorable));
    }
}

#[test]
fn a_deletion_finds_versions_that_a_plain_one_has_only_hidden() {
    assert!(erase_on_s3(&[MARKER, "old"], true).0.unwrap().is_restorable);
}

/// A bucket on Google Cloud or Azure with one object, which has one version.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Blob {
    is_azure: bool,
    refuses: bool,
    deletes_softly: bool,
    is_hidden: bool,
    is_erased: bool,
}

impl Blob {
    fn answer(&mut self, stream: &TcpStream) -> std::io::Result<()> {
        let (line, mut body) = (request_line(stream)?, "");
        let status = match line.split(' ').next().unwrap() {
            "HEAD" if !self.is_hidden => 200,
            "GET" => {
                let listing = match self.is_azure {
                    true => ["prefix=prefix%2Ffolder%2F", "include=deleted"],
                    false => {
                        ["/storage/v1/b/bucket/o?prefix=prefix%2Ffolder%2F", "softDeleted=true"]
                    }
                };
                if listing.iter().all(|it| line.contains(it)) && !self.is_erased {
                    body = if self.is_azure { "<Blobs><Blob>" } else { r#"{"items": [{}]}"# };
                }
                200
            }
            "POST" => {
                self.is_hidden = true;
                body = "--b\r\nContent-ID: 0\r\n\r\nHTTP/1.1 202 Accepted\r\n\r\n--b--\r\n";
                202
            }
            "DELETE" if self.refuses => 403,
            "DELETE" if !line.contains("=7 ") => 404,
            "DELETE" if self.is_azure && !self.is_hidden => 403,
            "DELETE" => {
                (self.is_hidden, self.is_erased) = (true, !self.deletes_softly);
                204
            }
            _ => 404,
        };
        write!(
            &mut { stream },
            "HTTP/1.1 {status} X\r\nconnection: close\r\netag: 1\r\nx-goog-generation: 7\r\nx-ms-version-id: 7\r\n\
             last-modified: Fri, 01 Jan 2027 00:00:00 GMT\r\ncontent-type: multipart/mixed; boundary=b\r\n\
             content-length: {}\r\n\r\n{body}",
            body.len()
        )
    }

    /// Whether erasing it succeeds and leaves nothing to restore, and what becomes of it.
    fn erase(self) -> (bool, Self) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let archive = if self.is_azure {
            let builder = MicrosoftAzureBuilder::new().with_endpoint(url).with_allow_http(true);
            let builder = builder.with_account("a").with_access_key("a2V5");
            Archive::in_azure(builder.with_container_name("bucket"), "prefix".into())
        } else {
            let key = r#"{"private_key": "", "private_key_id": "", "client_email": "", "disable_oauth": true}"#;
            let builder =
                GoogleCloudStorageBuilder::new().with_base_url(&url).with_service_account_key(key);
            Archive::in_google(builder.with_bucket_name("bucket"), "prefix".into())
        };
        let blob = Arc::new(Mutex::new(self));
        let served = blob.clone();
        std::thread::spawn(move || {
            listener.incoming().flatten().for_each(|it| _ = served.lock().answer(&it))
        });
        let versions = *archive.unwrap().versions.unwrap();
        let erase = async {
            versions.clone().erase("folder/object".into()).await?;
            versions.has_remains("folder".into()).await
        };
        let outcome = Threads::start().unwrap().block_on(erase).inspect_err(|it| println!("{it}"));
        (outcome.is_ok_and(|has_remains| !has_remains), *blob.lock())
    }
}

#[test]
fn a_deletion_on_google_cloud_or_azure_erases_the_version_or_fails_and_hides_nothing() {
    for (is_azure, refuses) in [(false, false), (false, true), (true, false), (true, true)] {
        let (is_ok, blob) = Blob { is_azure, refuses, ..Blob::default() }.erase();
        assert_eq!([is_ok, blob.is_erased, blob.is_hidden], [!refuses; 3], "{blob:?}");
    }
}

#[test]
fn a_deletion_finds_what_a_bucket_that_deletes_softly_keeps() {
    for is_azure in [false, true] {
        let (is_ok, blob) = Blob { is_azure, deletes_softly: true, ..Blob::default() }.erase();
        assert!(!is_ok && blob.is_hidden && !blob.is_erased, "{blob:?}");
    }
}
