//! Compiles the library that the simulator preloads into nodes, so that the executable can carry it.

use std::path::Path;
use std::{env, fs};

const SOURCE_PATH: &str = "src/disk/interposer.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    let library_path = Path::new(&env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR")).join("interposer.so");
    if env::var("CARGO_CFG_TARGET_OS").as_deref() != Ok("linux") {
        // The simulator then reports that disk faults need Linux.
        return fs::write(library_path, []).expect("OUT_DIR is writable");
    }
    let mut command = cc::Build::new().debug(false).opt_level(2).get_compiler().to_command();
    let status = command.args(["-shared", SOURCE_PATH, "-ldl", "-o"]).arg(library_path).status();
    assert!(status.is_ok_and(|status| status.success()), "cannot compile {SOURCE_PATH}");
}
