//! Embeds the viewer's page, if it has been built, so that one binary is all that a relay needs.

use std::path::Path;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let page = Path::new("../../web/dist");
    // Cargo would run this on every build if the folder were missing.
    fs::create_dir_all(page)?;
    println!("cargo::rerun-if-changed={}", page.display());
    let mut files = String::new();
    for entry in fs::read_dir(page)? {
        let entry = entry?;
        let (name, path) = (entry.file_name(), entry.path().canonicalize()?);
        if path.is_file() {
            files += &format!("({name:?}, include_bytes!({path:?})),");
        }
    }
    let out = env::var_os("OUT_DIR").expect("Cargo sets it");
    fs::write(Path::new(&out).join("page.rs"), format!("&[{files}]"))
}
