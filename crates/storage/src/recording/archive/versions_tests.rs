//! A bucket that keeps versions.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use object_store::aws::AmazonS3Builder;
use panorelay_proto::recording::Manifest;
use parking_lot::Mutex;

use super::layout::{FRAMES, Folders, TOMBSTONE};
use super::{Archive, Threads};
use crate::recording::tests::{key, manifest};

/// Answers one request as S3 would, if the take had one object with these versions.
fn answer(stream: &TcpStream, versions: &mut Vec<&str>, may_delete: bool) -> std::io::Result<()> {
    let mut reader = BufReader::new(stream);
    let head =
        Vec::from_iter((&mut reader).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
    let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    reader.read_exact(&mut vec![0; length.unwrap_or(0)])?;
    let (line, object) = (&head[0], format!("{}/object", Folders::of(&key()).frames()));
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
    let headers = format!(
        "connection: close\r\netag: \"1\"\r\nx-amz-version-id: {version}\r\ncontent-length: {}",
        body.len()
    );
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
    for may_delete in [true, false] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let builder = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_access_key_id("id")
            .with_secret_access_key("secret")
            .with_bucket_name("bucket");
        let versions = Arc::new(Mutex::new(vec!["new", "old"]));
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
