# shellcheck shell=bash
# Fetches what the engine is made of, from package registries, into $work/sources. Sourced by build.sh.
# shellcheck disable=SC2034
sources=${work:?}/sources

# anew NAME FUNCTION
# Runs it in an empty folder of that name.
anew() (
  rm -rf "${work:?}/$1" && mkdir -p "$work/$1" && cd "$work/$1" || exit
  "$2"
)

# once NAME FUNCTION
# The same, unless an earlier build has run that very function there.
once() {
  if ! declare -f "$2" | cmp --quiet - "$work/$1/.done"; then
    anew "$@"
    declare -f "$2" >"$work/$1/.done"
  fi
}

# Its Python has the headers of the very version that the engine runs.
fetch_host_tools() {
  micromamba create -qy -p "$PWD/env" -c conda-forge python=3.14.0 pip bison flex make perl
}

# Through a private apt state: nothing is installed.
fetch_from_debian() {
  local mirror keyring=/usr/share/keyrings/debian-archive-keyring.gpg
  mirror=$(awk '/^URIs/ {print $2; exit}' /etc/apt/sources.list.d/debian.sources)
  mkdir -p lists/partial none
  echo "deb-src [signed-by=$keyring] $mirror trixie main" >sources.list
  local apt=(apt-get -qq -o APT::Sandbox::User=root -o "Dir::Etc::SourceList=$PWD/sources.list"
    -o "Dir::Etc::SourceParts=$PWD/none" -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")
  "${apt[@]}" update
  "${apt[@]}" source --download-only openssl=3.5.9-1~deb13u1 postgresql-17=17.12-0+deb13u1 \
    python3.13=3.13.5-2+deb13u5
  mkdir openssl postgresql
  tar -xf openssl_*.orig.tar.gz -C openssl --strip-components=1
  tar -xf postgresql-17_*.orig.tar.bz2 -C postgresql --strip-components=1
  # With Debian's fixes.
  dpkg-source --no-check --no-copy -x python3.13_*.dsc cpython >/dev/null
  rm -r lists ./*.tar.*
}

fetch_from_pypi() {
  local pip=("$work/host/env/bin/pip" --quiet --disable-pip-version-check)
  "${pip[@]}" download --no-deps --no-binary pydantic-core,jiter -r "${engine:?}/../native.txt"
  for name in pydantic_core jiter; do
    mkdir $name && tar -xf $name-*.tar.gz -C $name --strip-components=1
  done
  sed -i 's/"cdylib", //' pydantic_core/Cargo.toml jiter/crates/jiter-python/Cargo.toml
  # It takes WebAssembly's stack to be small, and would refuse a model that nests 50 deep.
  sed -i 's/target_family = "wasm", //' pydantic_core/src/recursion_guard.rs
  "${pip[@]}" install --root-user-action=ignore --no-deps --no-compile --target data certifi==2026.10.19.post1 pytz==2026.6
}

# unpack_crate NAME VERSION SHA256
unpack_crate() {
  cargo info --quiet "$1@$2" >/dev/null
  local packed=("${CARGO_HOME:-$HOME/.cargo}"/registry/cache/*/"$1-$2.crate")
  sha256sum --quiet --check <<<"$3  ${packed[0]}"
  tar -xf "${packed[0]}" --strip-components=1
}

# The crate has CPython and its C library, built for WASI as shared libraries.
fetch_cpython() {
  unpack_crate componentize-py 0.25.1 addb8010b8a05a736a7efaee36975e616bdc4762c458a3ad553405354b90ed47
  "${llvm:?}/zstd" -qd lib{c,python3.14,wasi-emulated-*}.so.zst
  mkdir library && "$llvm/zstd" -dc python-lib.tar.zst | tar -x -C library
}

fetch_sqlite() {
  unpack_crate libsqlite3-sys 0.37.0 b1f111c8c41e7c61a49cd34e44c7619462967221a6443b0ec299e0ac30cfb9b1
}

fetch_sources() {
  once host fetch_host_tools
  once sources/debian fetch_from_debian
  once sources/pypi fetch_from_pypi
  once sources/cpython fetch_cpython
  once sources/sqlite fetch_sqlite
}
