//! Compiles the H.264 encoder in `h264/`.

fn main() {
    println!("cargo::rerun-if-changed=h264");
    if std::env::var("CARGO_CFG_TARGET_ARCH").as_deref() != Ok("x86_64") {
        return;
    }
    // The same extensions are in `own_h264::is_supported`.
    let extensions = ["-mavx2", "-mfma", "-mbmi", "-mbmi2", "-mlzcnt"];
    cc::Build::new()
        .cpp(true)
        .std("c++17")
        .opt_level(3)
        .flags(extensions)
        .flags(["-fno-math-errno", "-fno-trapping-math"])
        .extra_warnings(false)
        .file("h264/encoder.cpp")
        .compile("panorelay_h264");
}
