//! Random trials of calls' records. Owners lock, revoke, replace links and delete at any node, and tokens expire,
//! while nodes lag or restart and the catalog is lost or put back. Every node must then judge each token alike.

use fastrand::Rng;
use panorelay_node::keys::{Bearer, signed_part};
use panorelay_node::wall_clock::{WallClock, since_boot};
use panorelay_proto::access::{Right, Withdrawal};
use panorelay_proto::decisions::Decision;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wall_clock::Estimate;
use panorelay_relay::room_key;
use panorelay_store::{MemoryStore, Op};

use super::*;
use crate::rooms;

const NODES: usize = 3;
const STEPS: usize = 120;
const VIEWERS: [&str; 3] = ["ann", "bob", "eve"];
const HOUR_S: u64 = 3600;

/// A token that has been given out, and what its bearer may expect.
#[derive(Debug)]
struct Token {
    text: String,
    viewer: Option<&'static str>,
    expires_s: u64,
    is_withdrawn: bool,
}

/// What the owner of one call has been told.
#[derive(Debug, Default)]
struct Model {
    tokens: Vec<Token>,
    revoked: Vec<&'static str>,
    is_locked: bool,
    is_deleted: bool,
}

struct Trial {
    random: Rng,
    key: String,
    clock: &'static WallClock,
    now_s: u64,
    store: Arc<Mutex<MemoryStore>>,
    backup: Vec<Op>,
    nodes: Vec<Directory>,
    calls: Vec<(CallName, Model)>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let (store, backup, nodes, calls) = Default::default();
        let (random, key, clock) =
            (Rng::with_seed(seed), Keys::generate(), Box::leak(Box::default()));
        let mut trial =
            Self { random, key, clock, now_s: 1_800_000_000, store, backup, nodes, calls };
        trial.pass(0);
        trial.nodes = (0..NODES).map(|_| trial.start()).collect();
        trial
    }

    fn start(&self) -> Directory {
        let keys = Keys::parse(&self.key).unwrap().with_clock(self.clock);
        let store = self.store.clone();
        let client = StoreClient::simulated(move |ops| store.lock().transact(&ops));
        Directory::open(client, Arc::new(keys), None).unwrap()
    }

    fn pass(&mut self, seconds: u64) {
        self.now_s += seconds;
        self.clock.set(Some(Estimate::of(TimeDelta::ms(self.now_s as i64 * 1000) - since_boot())));
    }

    /// Replaces the catalog by these entries, in a new epoch.
    fn put_back(&mut self, entries: Vec<Op>) {
        let mut store = MemoryStore::default();
        let epoch = Op::Put(panorelay_catalog::EPOCH_KEY.into(), self.now_s.to_be_bytes().into());
        entries.into_iter().chain([epoch]).for_each(|put| _ = store.transact(&[put]).unwrap());
        *self.store.lock() = store;
    }

    /// Has a node start again, with what its disk has.
    fn restart(&mut self, node: usize) {
        let new = self.start();
        let old = std::mem::replace(&mut self.nodes[node], new);
        old.keys
            .calls()
            .all()
            .into_iter()
            .for_each(|(name, it)| self.nodes[node].absorb(&name, it));
    }

    async fn create(&mut self, node: usize) -> io::Result<()> {
        let name: CallName = format!("call{}", self.calls.len()).parse().unwrap();
        self.nodes[node].create(vec![name.clone()], |_| Call::default(), name.as_str()).await?;
        self.calls.push((name, Model::default()));
        Ok(())
    }

    /// Has the owner of a call do something at a node.
    async fn act(&mut self, node: usize) -> io::Result<()> {
        let Self { random, nodes, calls, now_s, .. } = self;
        let Some((name, model)) = random.choice(calls.iter_mut()) else { return Ok(()) };
        let (node, viewer) = (&nodes[node], VIEWERS[random.usize(..VIEWERS.len())]);
        // A rebuild keeps requests waiting until every relay has given its calls back.
        if node.read(name).await?.is_none() {
            return Ok(());
        }
        let change = async |change: &dyn Fn(&mut Call)| {
            node.update(name, |call| {
                change(call);
                io::Result::Ok(())
            })
            .await
        };
        match random.u8(..20) {
            0..=6 => {
                let viewer = random.bool().then_some(viewer);
                // It ends between two whole hours, and time passes in whole hours and a few minutes.
                let life_s = random.u64(..30) * HOUR_S + HOUR_S / 2;
                let text = match viewer {
                    Some(viewer) => {
                        let life = std::time::Duration::from_secs(life_s);
                        let scope = Scope::Call(name.clone());
                        node.keys.issue_to(Bearer::named(viewer), &scope, &[Right::Watch], life)
                    }
                    None => node.keys.issue_link(name, Right::Watch, *now_s + life_s),
                };
                let expires_s = *now_s + life_s;
                model.tokens.push(Token { text, viewer, expires_s, is_withdrawn: false });
            }
            7..=9 => {
                let Some(token) = random.choice(model.tokens.iter_mut()) else { return Ok(()) };
                let how = if random.bool() { Withdrawal::Revoked } else { Withdrawal::Replaced };
                change(&|call| call.rules.withdraw(signed_part(&token.text), how)).await?;
                token.is_withdrawn = true;
            }
            10..=12 => {
                change(&|call| call.rules.revoked_viewers.insert(viewer.into())).await?;
                model.revoked.push(viewer);
            }
            13..=18 => {
                let is_locked = random.bool();
                let decision = if is_locked { Decision::Lock } else { Decision::Unlock };
                let mut room = rooms::read_one(node, name).await?;
                room.adopt(&room.deciding(decision, (ParticipantId::OWNER, None), *now_s * 1000));
                stored::write(&node.store, stored::put(room_key(name.as_str()), &room)).await?;
                rooms::reconcile(node, name).await?;
                model.is_locked = is_locked;
            }
            _ => {
                change(&|call| call.rules.deleted = true).await?;
                model.is_deleted = true;
            }
        }
        Ok(())
    }

    async fn step(&mut self) -> io::Result<()> {
        self.pass(2);
        let node = self.random.usize(..NODES);
        match self.random.u8(..30) {
            0 | 1 => self.create(node).await?,
            2 => {
                let store = self.store.lock();
                self.backup =
                    store.entries().map(|it| Op::Put(it.key.clone(), it.value.clone())).collect();
            }
            3 => self.put_back(self.backup.clone()),
            4 => self.put_back(Vec::new()),
            5 => self.restart(node),
            6 | 7 => self.pass(HOUR_S),
            8..=10 => _ = self.nodes[node].sync().await?,
            11 => self.check().await?,
            _ => self.act(node).await?,
        }
        Ok(())
    }

    /// Lets the nodes catch up, and holds each against the model.
    async fn check(&self) -> io::Result<()> {
        for node in self.nodes.iter().cycle().take(3 * NODES) {
            node.sync().await?;
        }
        for (node, (name, model)) in
            self.nodes.iter().flat_map(|node| self.calls.iter().map(move |it| (node, it)))
        {
            assert_eq!(node.keys.is_deleted(name), model.is_deleted, "{name} is deleted");
            let kept = node.keys.kept_decisions(name).unwrap_or_default();
            let rooms = [kept, rooms::read_one(node, name).await?];
            assert_eq!(rooms.map(|it| it.is_locked()), [model.is_locked; 2], "{name} is locked");
            for token in &model.tokens {
                let is_revoked = token.viewer.is_some_and(|it| model.revoked.contains(&it));
                let is_barred = model.is_deleted || token.is_withdrawn || is_revoked;
                let admits = node.keys.check(&token.text, name, Right::Watch).is_ok();
                assert_eq!(admits, !is_barred && self.now_s < token.expires_s, "{token:?}");
            }
        }
        Ok(())
    }
}

#[tokio::test]
async fn every_node_judges_tokens_as_the_owner_was_told_whatever_becomes_of_the_catalog() {
    for seed in 0..200 {
        println!("seed {seed}");
        let mut trial = Trial::new(seed);
        for _ in 0..STEPS {
            trial.step().await.unwrap();
        }
        trial.check().await.unwrap();
    }
}
