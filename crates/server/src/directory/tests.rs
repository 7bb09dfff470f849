use panorelay_node::store::StoreServer;
use tempfile::TempDir;

use super::*;

struct Catalog {
    folder: TempDir,
    _server: StoreServer,
}

impl Catalog {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        Self { _server: StoreServer::start(folder.path()).unwrap(), folder }
    }

    fn node(&self, file: Option<PathBuf>) -> Directory {
        let keys = Arc::new(Keys::parse(&Keys::generate()).unwrap());
        Directory::open(StoreClient::local(self.folder.path(), || ()).unwrap(), keys, file).unwrap()
    }
}

fn run<T>(future: impl Future<Output = io::Result<T>>) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(future).unwrap()
}

async fn create(node: &Directory, request: &str) -> io::Result<CallName> {
    let names = crate::call::names("", "Site", request);
    Ok(node.create(names, |_| Call::default(), request).await?.unwrap())
}

async fn end_visit(node: &Directory, name: &CallName) -> io::Result<()> {
    node.update(name, |call| {
        call.ends_ms.push(1);
        Ok(())
    })
    .await
}

#[test]
fn requests_that_are_sent_to_two_nodes_at_once_make_one_call_each() {
    let catalog = Catalog::new();
    let nodes = [catalog.node(None), catalog.node(None)];
    let requests = Vec::from_iter((0..30).map(|number| format!("{number:06}")));
    let tries = requests.iter().flat_map(|it| nodes.iter().map(move |node| create(node, it)));
    let names = run(futures_util::future::try_join_all(tries));
    assert!(names.chunks(2).all(|pair| pair[0] == pair[1]), "{names:?}");
    run(nodes[0].sync());
    assert_eq!(nodes[0].within(&Scope::Every).len(), 30);
}

#[test]
fn no_change_is_lost_to_another_that_is_made_at_the_same_time() {
    let catalog = Catalog::new();
    let nodes = [catalog.node(None), catalog.node(None)];
    let name = run(create(&nodes[0], "a"));
    run(futures_util::future::try_join_all((0..10).map(|it| end_visit(&nodes[it % 2], &name))));
    assert_eq!(run(nodes[1].read(&name)).unwrap().ends_ms.len(), 10);
}

#[test]
fn a_node_that_was_away_hears_of_a_change_that_has_left_the_log() {
    let catalog = Catalog::new();
    let (writer, away) = (catalog.node(None), catalog.node(None));
    let name = run(create(&writer, "a"));
    run(away.sync());
    run(end_visit(&writer, &name));
    run(writer.trim(run(writer.sync())));
    assert_eq!(run(stored::get(&writer.store, &format!("{LOG}{name}"))), None);
    run(away.sync());
    assert_eq!(away.cached(&name).unwrap().ends_ms, [1]);
}

#[test]
fn an_empty_catalog_gets_the_latest_record_that_any_disk_has() {
    let (catalog, name) = (Catalog::new(), "site".parse().unwrap());
    for (file, version) in [("old", 1), ("new", 3), ("older", 2)] {
        let path = catalog.folder.path().join(file);
        let text = format!("[\"site\", {{\"version\": {version}}}]\n[\"cut\", {{\"vers");
        std::fs::write(&path, text).unwrap();
        run(catalog.node(Some(path)).sync());
    }
    assert_eq!(run(catalog.node(None).read(&name)).unwrap().version, 3);
}
