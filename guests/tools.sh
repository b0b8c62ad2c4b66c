# shellcheck shell=bash
# Installs the guests' toolchains under guests/target. Sourced by build.sh and lint.sh.
tools=${root:?}/guests/target
# shellcheck disable=SC2034
rust_guests=(
  examples/hello examples/hello-p3 examples/shortener/links
  guests/probe guests/probe-p3 guests/tour guests/tour-p3 guests/capable guests/wander
  guests/flow guests/dial guests/socket guests/axum guests/apps/rates crates/bench/guest
)

# Prints its folder. Several scripts may ask at once.
prepare_sysroot() (
  set -e
  sysroot=$tools/sysroot-$(rustc -V | cut -d' ' -f2)
  mkdir -p "$tools"
  exec 9>"$sysroot.lock"
  flock 9
  if [[ ! -d $sysroot/include ]]; then
    rm -rf "$sysroot"
    "$root/guests/wasip2-sysroot.sh" "$sysroot.partial" >&2
    mv "$sysroot.partial" "$sysroot"
  fi
  echo "$sysroot"
)

# Lets crates compile C for WASI, and sets `llvm`. Several scripts may ask at once.
prepare_clang() {
  local sysroot
  sysroot=$(prepare_sysroot)
  llvm=$tools/llvm/bin
  (
    flock 9
    [[ -d $llvm ]] || micromamba create -qy -p "$tools/llvm" -c conda-forge clang-21 llvm-tools-21 zstd
  ) 9>"$tools/llvm.lock"
  export CC_wasm32_wasip2=$llvm/clang-21 AR_wasm32_wasip2=$llvm/llvm-ar-21
  export CFLAGS_wasm32_wasip2="-isystem $sysroot/include"
}

# Prints the flags that keep this machine's paths out of a component.
remapping() {
  printf %s "--remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=/cargo"
  # A registry's folder is named after its host, which differs between machines.
  printf ' --remap-path-prefix=%s=/crates' "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*
}

# wasm_cargo RUSTFLAGS SUBCOMMAND ARGUMENTS...
wasm_cargo() {
  local flags=$1 subcommand=$2
  shift 2
  if [[ ! -d $(rustc --print target-libdir --target wasm32-wasip2) ]]; then
    flags+=" --sysroot $(prepare_sysroot)"
  fi
  RUSTFLAGS=$flags CARGO_TARGET_DIR=$tools/rust \
    cargo "$subcommand" --quiet --locked --target wasm32-wasip2 "$@"
}

# guestbook_cargo SUBCOMMAND ARGUMENTS...
# RUSTFLAGS replaces the flags in that example's .cargo/config.toml.
guestbook_cargo() (
  prepare_clang
  wasm_cargo "--cfg tokio_unstable" "$1" --manifest-path "$root/examples/guestbook/rust/Cargo.toml" "${@:2}"
)

prepare_wasm_tools() {
  cargo install --quiet --locked --debug --root "$tools" wasm-tools@1.263.0 \
    --no-default-features --features component,compose
}

# prepare_npm FOLDER
prepare_npm() {
  npm install --prefix "$root/$1" --silent --no-audit --no-fund --no-package-lock
}

prepare_javascript() (
  prepare_npm guests/probe-js
  cd "$root/guests/probe-js" || exit
  rm -rf wit && mkdir wit
  cp -r node_modules/@bytecodealliance/jco/lib/wit/builtin/0.2.12 wit/deps
  # The JavaScript engine is built against 0.2.10, and the world must name the same version.
  sed -i 's/@0\.2\.12/@0.2.10/g' wit/deps/*/*.wit
  echo 'package local:app;
world app { export wasi:http/incoming-handler@0.2.10; import wasi:cli/environment@0.2.10; }' >wit/app.wit
)

prepare_python() {
  python3 -m venv "$tools/python"
  "$tools/python/bin/pip" install --quiet --disable-pip-version-check \
    -r "$root/guests/probe-py/requirements.txt"
}

# python_world 2|3
# Writes ./wit for that version of WASI, whose definitions its Rust crate ships.
python_world() {
  local example=hello world='include wasi:http/proxy@0.2.12; import wasi:cli/environment@0.2.12;'
  if [[ $1 == 3 ]]; then
    example=hello-p3 world='include wasi:http/service@0.3.2;'
  fi
  local crate
  crate=$(cargo metadata --locked --format-version 1 \
    --manifest-path "$root/examples/$example/Cargo.toml" |
    grep -o "\"manifest_path\":\"[^\"]*/wasip$1-[^\"/]*" | cut -d'"' -f4)
  rm -rf wit && mkdir wit
  cp -r "$crate/wit/deps" wit/deps
  echo "package local:app; world app { $world }" >wit/app.wit
}

componentize_py() {
  "$tools/python/bin/componentize-py" --quiet -d wit -w app "$@"
}
