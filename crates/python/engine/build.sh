#!/bin/bash
# Usage: crates/python/engine/build.sh [check]
# Builds ../engine.wasm.zst and ../library.tar.zst, with the digests of their sources and the notices of their libraries.
# With `check`, it only lints what needs no download. It needs Debian, cargo, dpkg-source and micromamba.
set -euo pipefail
cd "$(dirname "$0")"
engine=$PWD
root=$(realpath ../../..)
# shellcheck source=guests/tools.sh
source "$root/guests/tools.sh"

prepare_clang
sysroot=$(prepare_sysroot)
work=$tools/python-engine
PATH+=:$work/host/env/bin
export SOURCE_DATE_EPOCH=0 LC_ALL=C
# shellcheck source=crates/python/engine/sources.sh
source sources.sh
# shellcheck source=crates/python/engine/libraries.sh
source libraries.sh

# engine_cargo SUBCOMMAND ARGUMENTS...
engine_cargo() {
  local pic="-Crelocation-model=pic --remap-path-prefix=$engine=/engine"
  PYO3_CONFIG_FILE=$engine/pyo3.txt wasm_cargo "$(remapping) $pic" "$1" --release --target-dir "$work/rust" "${@:2}"
}

# linker_cargo SUBCOMMAND ARGUMENTS...
linker_cargo() {
  cargo "$1" --quiet --locked --manifest-path "$engine/linker/Cargo.toml" --target-dir "$work/linker" "${@:2}"
}

link_engine() {
  printf '%s\n' "$engine"/c/*.c | compile_all -O2 -Wall -Werror "-I$work/modules/include" "-I$sources/sqlite/sqlite3"
  local rust=$work/rust/wasm32-wasip2/release/libengine.a sqlite=$work/sqlite/sqlite3.o exports
  mapfile -t exports < <("$llvm/llvm-nm-21" --defined-only --extern-only --just-symbol-name --quiet "$rust" "$sqlite" |
    grep -E '^(torpor_|sqlite3_|__wrap_|shim[:-]|wasi:|cabi_realloc$)')
  local shared=("$sources"/cpython/lib{python3.14,wasi-emulated-*,c}.so)
  "$wasm_ld" -shared --experimental-pic -Bsymbolic --no-export-dynamic --unresolved-symbols=import-dynamic \
    --wrap={free,realloc,getenv,unsetenv,socket,getaddrinfo,getsockname,getsockopt,recv,send,lseek,__wasilibc_tell} \
    "${exports[@]/#/--export=}" -o engine.so ./*.o "$work"/modules/*.o "$rust" \
    "$sqlite" "$work/libpq/libpq.a" "$work"/openssl/lib{ssl,crypto}.a "${shared[@]}"
  linker_cargo run -- engine.wasm engine.so "${shared[@]}"
}

# What a call finds under /usr and /etc.
pack_library() {
  mkdir -p usr/{lib,share} etc/ssl
  cp -r "$sources/cpython/library" usr/lib/python3.14
  # They need a screen, a compiler or another process.
  rm -r usr/lib/python3.14/{config-3.14-*,curses,ensurepip,idlelib,pydoc_data,site-packages,tkinter,turtle*,venv}
  # Those of the package tzdata lack the old tables, without which dateutil takes every zone for UTC.
  cp -r "$sources/pypi/data/pytz/zoneinfo" usr/share
  cp "$sources/pypi/data/certifi/cacert.pem" etc/ssl/cert.pem
  find . -type f | sort | tar --create --files-from=- --format=ustar --mtime=@0 --owner=0 --group=0 --numeric-owner --mode=644
}

if [[ ${1:-} == check ]]; then
  rustfmt --check --edition 2024 src/lib.rs linker/src/main.rs
  linker_cargo clippy -- -D warnings
  exit
fi

fetch_sources
# Cargo names the symbols of a package outside this folder by its absolute path, and that would order the code.
ln -sfn "$sources/pypi" packages
build_libraries
engine_cargo build
engine_cargo clippy -- -D warnings
anew link link_engine
"$llvm/zstd" -19 --quiet --force "$work/link/engine.wasm" -o ../engine.wasm.zst
anew library pack_library | "$llvm/zstd" -19 --quiet --force -o ../library.tar.zst
find . ../native.txt -type f | sort | xargs sha256sum >../engine.sha256
python3 notices.py "$sources" >../NOTICES.txt
