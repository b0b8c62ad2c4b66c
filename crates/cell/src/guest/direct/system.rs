//! The imports that need no streams: settings, clocks, randomness, archives, and a file system with no files.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, RngExt};
use torpor_split::rewire::HOST;
use wasmtime::error::Context;
use wasmtime::{Result, ensure};
use wasmtime_wasi::I32Exit;

use super::Wasi;
use super::imports::{Import, imports};
use super::p2::IoError;
use super::table::Handle;
use crate::guest::archives;
use crate::guest::clocks::RESOLUTION_NS;
use crate::guest::state::RANDOM_BYTES_MAX;

/// What `wasi:config` could fail with: one of two cases, each with a text.
type ConfigError = Result<String, String>;
type Settings = Vec<(String, String)>;

impl Wasi {
    fn random(&mut self) -> &mut StdRng {
        self.random.get_or_insert_with(|| self.link.random().into())
    }

    fn random_bytes(&mut self, count: u64) -> Result<Bytes> {
        ensure!(count <= RANDOM_BYTES_MAX, "the guest wants over {RANDOM_BYTES_MAX} random bytes");
        let mut bytes = vec![0; count as usize];
        self.random().fill_bytes(&mut bytes);
        Ok(bytes.into())
    }

    fn insecure_seed(&mut self) -> (u64, u64) {
        let seed = self.insecure_seed.unwrap_or_else(|| self.random().random());
        *self.insecure_seed.insert(seed)
    }

    fn settings(&self) -> Settings {
        self.link.settings().map(|(name, value)| (name.clone(), value.clone())).collect()
    }
}

fn datetime(time: Duration) -> (u64, u32) {
    (time.as_secs(), time.subsec_nanos())
}

pub(super) const IMPORTS: &[Import] = imports! {
    HOST => {
        fn global(wasi, index: u32) -> u32 {
            let globals = wasi.start.as_ref().map_or(&[][..], |it| it.globals());
            globals.get(index as usize).copied().context("no such global")
        }
    }
    "torpor:component/archives@0.1" => {
        async read(wasi, archive: u32, offset: u32, length: u32) -> Bytes {
            archives::read(wasi.link.clone(), archive, offset, length)
        }
    }
    "wasi:cli/environment" => {
        fn get_environment(wasi) -> Settings { Ok(wasi.settings()) }
        fn get_arguments(_) -> Vec<String> { Ok(Vec::new()) }
        fn initial_cwd(_) -> Option<String> { Ok(None) }
        fn get_initial_cwd(_) -> Option<String> { Ok(None) }
    }
    "wasi:cli/exit" => {
        fn exit(_, status: Result<(), ()>) -> () { Err(I32Exit(status.is_err().into()).into()) }
        fn exit_with_code(_, status: u8) -> () { Err(I32Exit(status.into()).into()) }
    }
    "wasi:cli/terminal-stdin" => { fn get_terminal_stdin(_) -> Option<u32> { Ok(None) } }
    "wasi:cli/terminal-stdout" => { fn get_terminal_stdout(_) -> Option<u32> { Ok(None) } }
    "wasi:cli/terminal-stderr" => { fn get_terminal_stderr(_) -> Option<u32> { Ok(None) } }
    "wasi:config/store" => {
        fn get(wasi, name: &str) -> Result<Option<String>, ConfigError> {
            Ok(Ok(wasi.link.settings().find(|it| it.0 == name).map(|it| it.1.clone())))
        }
        fn get_all(wasi) -> Result<Settings, ConfigError> { Ok(Ok(wasi.settings())) }
    }
    "wasi:clocks/monotonic-clock" => {
        fn now(wasi) -> u64 { Ok(wasi.clocks.now_ns()) }
        fn resolution(_) -> u64 { Ok(RESOLUTION_NS) }
        fn get_resolution(_) -> u64 { Ok(RESOLUTION_NS) }
    }
    "wasi:clocks/wall-clock@0.2" => {
        fn now(wasi) -> (u64, u32) { Ok(datetime(wasi.clocks.unix_time())) }
        fn resolution(_) -> (u64, u32) { Ok(datetime(Duration::from_nanos(RESOLUTION_NS))) }
    }
    "wasi:clocks/system-clock@0.3" => {
        fn now(wasi) -> (u64, u32) { Ok(datetime(wasi.clocks.unix_time())) }
        fn get_resolution(_) -> u64 { Ok(RESOLUTION_NS) }
    }
    "wasi:random/random" => {
        fn get_random_bytes(wasi, count: u64) -> Bytes { wasi.random_bytes(count) }
        fn get_random_u64(wasi) -> u64 { Ok(wasi.random().random()) }
    }
    "wasi:random/insecure" => {
        fn get_insecure_random_bytes(wasi, count: u64) -> Bytes { wasi.random_bytes(count) }
        fn get_insecure_random_u64(wasi) -> u64 { Ok(wasi.random().random()) }
    }
    "wasi:random/random@0.3" => {
        fn get_random_bytes(wasi, most: u64) -> Bytes {
            wasi.random_bytes(most.min(RANDOM_BYTES_MAX))
        }
    }
    "wasi:random/insecure@0.3" => {
        fn get_insecure_random_bytes(wasi, most: u64) -> Bytes {
            wasi.random_bytes(most.min(RANDOM_BYTES_MAX))
        }
    }
    "wasi:random/insecure-seed" => {
        fn insecure_seed(wasi) -> (u64, u64) { Ok(wasi.insecure_seed()) }
        fn get_insecure_seed(wasi) -> (u64, u64) { Ok(wasi.insecure_seed()) }
    }
    "wasi:filesystem/preopens" => {
        fn get_directories(_) -> Vec<(u32, String)> { Ok(Vec::new()) }
    }
    "wasi:filesystem/types@0.2" => {
        fn filesystem_error_code(_, _error: Handle<IoError>) -> Option<u8> { Ok(None) }
    }
};
