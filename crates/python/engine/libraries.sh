# shellcheck shell=bash
# Builds the C libraries that the engine adds to CPython. Sourced by build.sh.
cc=("${CC_wasm32_wasip2:?}" --target=wasm32-wasip2 -nostdlibinc -isystem "${sysroot:?}/include" -fPIC
  -fvisibility=default "-ffile-prefix-map=${work:?}=" "-ffile-prefix-map=${engine:?}="
  -D_WASI_EMULATED_{GETPID,MMAN,PROCESS_CLOCKS,SIGNAL})
wasm_ld=$(rustc --print sysroot)/lib/rustlib/$(rustc --print host-tuple)/bin/gcc-ld/wasm-ld

build_openssl() {
  local without=(afalgeng apps aria asm async autoload-config bf camellia cast cmp cms comp ct dgram docs dsa dso
    dtls ec2m engine gost http idea legacy md4 mdc2 module ocsp quic rc2 rc4 rfc3779 seed shared
    secure-memory siv slh-dsa sm2 sm3 sm4 srp srtp tests threads ts ui-console whirlpool)
  # It keeps its compiler's command, so that must hold no path.
  printf '#!/bin/sh\nexec %s "$@"\n' "${cc[*]}" >wasi-cc && chmod +x wasi-cc
  cp -r "${sources:?}/debian/openssl/." .
  CC=./wasi-cc AR=${AR_wasm32_wasip2:?} RANLIB=true ./Configure linux-generic32 --openssldir=/etc/ssl \
    --with-rand-seed=getrandom -Os -DNO_SYSLOG -DNO_CHMOD -DOPENSSL_NO_UNIX_SOCK "${without[@]/#/no-}" >log 2>&1
  make -j"$(nproc)" build_libs >>log 2>&1
}

configure_postgresql() {
  local libraries=$sysroot/lib/rustlib/wasm32-wasip2/lib
  local builtins=("$libraries"/libcompiler_builtins-*.rlib)
  CC="${cc[*]}" LDFLAGS="-fuse-ld=$wasm_ld -nostdlib -Wl,--no-entry,--no-gc-sections" \
    LIBS="$libraries/self-contained/libc.a ${builtins[0]}" \
    "$sources/debian/postgresql/configure" --host=wasm32-unknown-wasi --with-template=linux \
    --without-icu --without-readline --without-zlib --disable-spinlocks >log 2>&1
}

# compile_all FLAG... <FILES
# Into the working folder.
compile_all() {
  xargs -n1 -P"$(nproc)" "${cc[@]}" -c -DNDEBUG "-I$work/openssl/include" "$@"
}

build_libpq() {
  local source=$sources/debian/postgresql/src
  local flags=(-Os -w -fwrapv -fno-strict-aliasing -D_GNU_SOURCE -DFRONTEND -include "$engine/c/libpq/wasi.h"
    "-I$engine/c/libpq" "-I$work/postgresql/src/include" "-I$source"/{include,interfaces/libpq,port} -I.)
  echo '#define SYSCONFDIR "/etc"' >pg_config_paths.h
  # psycopg finds each function by its name.
  grep -o '^PQ\w*' "$source/interfaces/libpq/exports.txt" | grep -wFf <(grep -o 'PQ\w*' "$source/interfaces/libpq/libpq-fe.h") |
    sed 's/.*/FUNCTION(&)/' >functions.h
  printf '%s\n' "$engine/c/libpq/functions.c" \
    "$source"/interfaces/libpq/{fe-{auth,auth-scram,cancel,connect,exec,misc,protocol3,secure,secure-common,secure-openssl,trace},libpq-events,pqexpbuffer}.c \
    "$source"/common/{base64,cryptohash_openssl,encnames,hmac_openssl,ip,link-canary,md5_common,protocol_openssl,saslprep,scram-common,string,unicode_norm,wchar}.c \
    "$source"/port/{chklocale,getpeereid,inet_net_ntop,noblock,pg_bitutils,pg_strong_random,pgstrcasecmp,snprintf,strerror,timingsafe_bcmp}.c \
    "$source/common/pg_prng.c" | compile_all "${flags[@]}"
  "$AR_wasm32_wasip2" rcD libpq.a ./*.o
}

# It replaces the one in CPython's library, which has no local time and cannot read a file in WAL mode.
build_sqlite() {
  sed '/^SQLITE_API void sqlite3_randomness(.*{$/,/^}$/d' "$sources/sqlite/sqlite3/sqlite3.c" >sqlite3.c
  compile_all -O2 -w -DSQLITE_{ENABLE_{MATH_FUNCTIONS,PERCENTILE},OMIT_{RANDOMNESS,SHARED_CACHE}} \
    -DSQLITE_TEMP_STORE=3 -DSQLITE_EXTRA_INIT=engine_start_sqlite -DHAVE_LOCALTIME_R -Dlocaltime_r=__wrap_localtime_r <<<sqlite3.c
}

build_python_modules() {
  cp -r "$work/host/env/include/python3.14" include
  "$work/host/env/bin/python" "$engine/pyconfig.py" "$sources"/cpython/library/_sysconfigdata*.py \
    "$work/host/env/include/python3.14/pyconfig.h" >include/pyconfig.h
  printf '%s\n' "$sources"/debian/cpython/Modules/{_ssl,_hashopenssl}.c |
    compile_all -Os -w -Iinclude -Iinclude/internal -include "$engine/c/ssl_for_3_14.h"
}

build_libraries() {
  once openssl build_openssl &
  local openssl=$!
  once postgresql configure_postgresql
  once sqlite build_sqlite
  wait $openssl
  anew libpq build_libpq
  anew modules build_python_modules
}
