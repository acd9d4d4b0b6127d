//! Links the functions of `function-order.txt` next to each other.
//!
//! The kernel maps 64 KiB around each page fault, so scattered functions make a daemon map nearly the whole binary, and
//! cost it TLB misses at each delivery (journal/device-cost.md). A name that no longer exists matches nothing.

use std::env;
use std::path::Path;

const ORDER_FILE: &str = "function-order.txt";

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed={ORDER_FILE}");
    println!("cargo::rerun-if-env-changed=MOLD_PATH");
    println!(r#"cargo::rustc-check-cfg=cfg(curve25519_dalek_backend, values("avx512"))"#);
    let get_variable = |name| env::var(name).unwrap_or_default();
    // The default linkers, LLD and GNU ld, know `INSERT`. Others, such as mold, refuse the script.
    // `mold -run` replaces the linker without telling Cargo, and sets `MOLD_PATH`.
    let has_default_linker = get_variable("RUSTC_LINKER").is_empty()
        && get_variable("MOLD_PATH").is_empty()
        && !get_variable("CARGO_ENCODED_RUSTFLAGS").contains("link");
    if get_variable("PROFILE") == "release" && get_variable("CARGO_CFG_TARGET_OS") == "linux" && has_default_linker {
        let symbols = std::fs::read_to_string(ORDER_FILE)?;
        let patterns = symbols.lines().map(|symbol| format!("*(.text.{symbol} .text.unlikely.{symbol})\n"));
        let script =
            format!("SECTIONS {{ .text.daemon : {{\n{}}} }} INSERT BEFORE .text;\n", String::from_iter(patterns));
        let path = Path::new(&get_variable("OUT_DIR")).join("function-order.ld");
        std::fs::write(&path, script)?;
        println!("cargo::rustc-link-arg-bins=-T{}", path.display());
    }
    Ok(())
}
