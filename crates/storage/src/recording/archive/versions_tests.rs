//! A bucket that keeps versions.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use panorelay_proto::recording::Manifest;
use parking_lot::Mutex;

use super::layout::{FRAMES, Folders, TOMBSTONE};
use super::{Archive, Threads};
use crate::recording::tests::{key, manifest};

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
    let (status, version, body) = match line.split(' ').next().unwrap() {
        "PUT" => (200, "t", String::new()),
        "HEAD" if line.contains(TOMBSTONE) => (200, "t", json()),
        "HEAD" if is_of_take && !versions.is_empty() => (200, versions[0], String::new()),
        "GET" if line.contains("list-type") => {
            let entry = format!(
                "<Contents><Key>{object}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            );
            (
                200,
                "",
                format!(
                    "<ListBucketResult>{}</ListBucketResult>",
                    if is_of_take { &entry } else { "" }
                ),
            )
        }
        "POST" => (
            200,
            "",
            format!("<DeleteResult><Deleted><Key>{object}</Key></Deleted></DeleteResult>"),
        ),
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

#[test]
fn a_deletion_erases_every_version_or_fails() {
    let histories: [&[_]; 3] = [&["new", "old"], &["new", "null"], &["null"]];
    for (history, may_delete) in histories.into_iter().flat_map(|it| [(it, true), (it, false)]) {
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
            listener
                .incoming()
                .flatten()
                .for_each(|it| _ = answer(&it, &mut kept.lock(), may_delete))
        });
        let archive = Archive::in_s3(builder, Default::default()).unwrap();
        let outcome = Threads::start().unwrap().block_on(archive.erase(&tombstone()));
        assert_eq!([outcome.is_ok(), versions.lock().is_empty()], [may_delete; 2], "{outcome:?}");
    }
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

    /// Whether erasing it succeeds, and what becomes of it.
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
        let erase = archive.unwrap().versions.unwrap().erase("object".into());
        let outcome = Threads::start().unwrap().block_on(erase).inspect_err(|it| println!("{it}"));
        (outcome.is_ok(), *blob.lock())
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
#[should_panic(expected = "it can be restored")]
fn known_issue_a_bucket_that_deletes_softly_keeps_what_is_said_to_be_erased() {
    let (is_ok, blob) = Blob { deletes_softly: true, ..Blob::default() }.erase();
    assert_eq!(is_ok, blob.is_erased, "it can be restored");
}
