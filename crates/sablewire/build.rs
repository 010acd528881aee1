//! Aligns the executable's segments, so that a node can map its code with huge pages.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-zmax-page-size=2097152,-zseparate-code");
}
