//! What `make package` builds works away from the checkout.

use std::path::Path;
use std::process::Command;

use panorelay_node::local::Plan;
use tempfile::TempDir;

use crate::live_call::{LiveCall, PROGRAM};

fn run(folder: &Path, script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).current_dir(folder).output().unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn each_package_carries_a_call_and_has_the_player_that_npm_installs() {
    let folder = TempDir::new().unwrap();
    let (folder, project) = (folder.path(), concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    run(folder, &format!("'{project}/scripts/package.sh' '{PROGRAM}' ."));
    run(folder, "dpkg-deb -x *.deb deb; mkdir tar; tar -C tar --strip-components=1 -xf *.tar.gz");
    let is_later = format!("$(dpkg-deb -f *.deb Version) gt {}", env!("CARGO_PKG_VERSION"));
    run(folder, &format!("dpkg --compare-versions {is_later}"));
    run(folder, "echo {} >package.json; npm install --offline --no-audit --cache cache ./*.tgz");
    let player = "node_modules/panorelay-viewer/dist";
    let script = run(
        folder,
        &format!("cd {player}; test -s panorelay.wasm; test -s types/index.d.ts; cat panorelay.js"),
    );
    for program in ["deb/usr/bin/panorelay", "tar/panorelay"] {
        let live = LiveCall::with(2, |plan| Plan { program: folder.join(program), ..plan });
        live.watch().0.goes_on();
        assert!(live.cluster.get(0, "/panorelay.js").unwrap() == script);
    }
}
