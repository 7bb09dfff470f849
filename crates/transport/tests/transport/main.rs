//! What a machine can count on from the transport. The same tests run on both packet paths.

#![allow(clippy::duplicate_mod, reason = "each file of tests is compiled once for each path")]

mod world;

macro_rules! tests_on {
    ($module:ident, $packet_path:ident) => {
        #[path = "."]
        mod $module {
            use panorelay_transport::transport::PacketPath;

            const PATH: PacketPath = PacketPath::$packet_path;

            mod attacks;
            mod delivery;
            mod overload;
            mod pace;
            mod stock;
            mod trust;
        }
    };
}

tests_on!(fast_path, Fast);
tests_on!(plain_quinn, Quinn);
