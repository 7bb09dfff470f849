//! The catalog's client, when etcd's answers come late.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use panorelay_node::etcd::Config;
use panorelay_node::store::StoreClient;
use panorelay_store::{List, Op, Outcome, Page};

use crate::etcd::Etcd;
use crate::live_call::eventually;

/// A way to an etcd, on which its answers are delayed.
#[derive(Default)]
struct Path {
    delay_ms: AtomicU64,
    /// How many connections the client has open.
    connections: AtomicUsize,
}

impl Path {
    fn to(etcd: &Etcd) -> (Arc<Self>, StoreClient) {
        let (path, listener) = (Arc::<Self>::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let urls = vec![format!("https://{}", listener.local_addr().unwrap()).parse().unwrap()];
        let (shared, address) = (path.clone(), etcd.url().replace("https://", ""));
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (path, server) = (shared.clone(), TcpStream::connect(&address).unwrap());
                thread::spawn(move || path.carry(&client, &server));
            }
        });
        (path, StoreClient::etcd(&Config { urls, ..etcd.config() }))
    }

    fn carry(&self, mut client: &TcpStream, mut server: &TcpStream) {
        [client, server].iter().for_each(|it| it.set_nodelay(true).unwrap());
        self.connections.fetch_add(1, Ordering::SeqCst);
        let (sender, answers) = mpsc::channel::<(Instant, Vec<u8>)>();
        thread::scope(|scope| {
            scope.spawn(move || {
                let mut bytes = [0; 65_536];
                while let Ok(count @ 1..) = server.read(&mut bytes) {
                    let delay = Duration::from_millis(self.delay_ms.load(Ordering::SeqCst));
                    sender.send((Instant::now() + delay, bytes[..count].into())).unwrap();
                }
            });
            scope.spawn(move || {
                for (due, bytes) in answers {
                    thread::sleep(due.saturating_duration_since(Instant::now()));
                    client.write_all(&bytes).ok();
                }
            });
            std::io::copy(&mut client, &mut server).ok();
            self.connections.fetch_sub(1, Ordering::SeqCst);
            server.shutdown(Shutdown::Both).ok();
        });
    }
}

/// Has enough requests answered that the client's timeout is as short as it gets on this path.
fn settle(store: &StoreClient) {
    for _ in 0..10 {
        eventually("etcd answers", || store.transact_blocking(vec![Op::Get("key".into())]).is_ok());
    }
}

#[test]
fn the_last_page_of_a_listing_comes_from_a_far_etcd() {
    let etcd = Etcd::new();
    let (path, store) = Path::to(&etcd);
    let puts = Vec::from_iter((0..30).map(|it| Op::Put(format!("log/{it:010}"), Vec::new())));
    eventually("they are stored", || store.transact_blocking(puts.clone()).is_ok());
    path.delay_ms.store(300, Ordering::SeqCst);
    let page = |after| -> Option<Page> {
        let list = Op::List(List { after, ..List::under("log/", 20) });
        let outcome = store.transact_blocking(vec![list]).ok()?.outcomes.pop();
        if let Some(Outcome::Listed(page)) = outcome { Some(page) } else { None }
    };
    eventually("the first page comes", || page(None).is_some());
    settle(&store);
    // Three guesses miss, so it takes four round trips, and the timeout is three.
    let last = page(Some(format!("log/{:010}", 19)));
    assert_eq!(last.map(|it| it.entries.len()), Some(10));
}

#[test]
fn a_connection_that_is_given_up_is_closed_although_it_had_a_watch() {
    let etcd = Etcd::new();
    let (path, store) = Path::to(&etcd);
    let watch = store.watch(&["calls/"]);
    for _ in 0..3 {
        settle(&store);
        eventually("it watches", || watch.changes().is_some());
        path.delay_ms.store(3500, Ordering::SeqCst);
        assert!(store.transact_blocking(vec![Op::Get("key".into())]).is_err());
        path.delay_ms.store(0, Ordering::SeqCst);
    }
    settle(&store);
    eventually("one connection is left", || path.connections.load(Ordering::SeqCst) == 1);
}
