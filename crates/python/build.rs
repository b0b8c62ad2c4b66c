//! Lists the files of `runtime/`, so that a new module needs no other change.

use std::fmt::Write;
use std::path::Path;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=runtime");
    let mut list = String::new();
    for entry in walkdir::WalkDir::new("runtime").sort_by_file_name() {
        let path = entry?.into_path();
        if path.extension().is_some_and(|it| it == "py") {
            let (name, folder) = (path.strip_prefix("runtime")?, r#"env!("CARGO_MANIFEST_DIR")"#);
            write!(list, r#"({name:?}, include_str!(concat!({folder}, "/", {path:?}))),"#)?;
        }
    }
    Ok(std::fs::write(
        Path::new(&std::env::var("OUT_DIR")?).join("runtime.rs"),
        format!("&[{list}]"),
    )?)
}
