//! What a 0.3 guest may import beyond WASI 0.2: all that it takes to read a request and to answer it.
//!
//! Stored native code names these, so none may change.

use wasmtime::component::{Resource, ResourceTable};
use wasmtime::{Caller, Result, bail};
use wasmtime_wasi::TrappableError;
use wasmtime_wasi_http::p3::Request;
use wasmtime_wasi_http::p3::bindings::http::types::{self, ErrorCode};
use wasmtime_wasi_http::{FieldMap, WasiHttpView};

use super::names::TASK;
use super::pipes::{Kind, Side};
use super::task::{self, Response, Task};
use crate::guest::State;
use crate::guest::collector::error_code;
use crate::guest::direct::abi::{self, Value};
use crate::guest::direct::imports::{provide, settles};
use crate::guest::direct::provider::{Outcome, Provider};

const REQUEST: &str = "wasi:http/types@0.3.request";
const RESPONSE: &str = "wasi:http/types@0.3.response";

/// What a function of the task works on.
struct Scope<'a> {
    task: &'a mut Task,
    table: &'a mut ResourceTable,
    memory: &'a mut [u8],
}

type HeaderResult<T> = Result<T, TrappableError<types::HeaderError>>;

settles!(HeaderResult, types::HeaderError, State::http, types::Host::convert_header_error);

pub(in crate::guest::direct) fn provide_p3(to: &mut Provider) -> Result<()> {
    provide! { to, State::http;
        "wasi:http/types@0.3.fields" types::HostFields {
            new() from_list(entries) get(this, name) has(this, name) set(this, name, values)
            delete(this, name) get_and_delete(this, name) append(this, name, value) copy_all(this)
            clone(this) drop(this)
        }
        "wasi:http/types@0.3.request" types::HostRequest {
            get_method(this) get_path_with_query(this) get_scheme(this) get_authority(this)
            get_options(this) get_headers(this)
        }
        "wasi:http/types@0.3.request-options" types::HostRequestOptions { clone(this) drop(this) }
    }
    provide_messages(to)?;
    provide_task(to)?;
    let kinds = [task::BYTES, task::SIGNALS, task::TRAILERS, task::VERDICT];
    kinds.into_iter().try_for_each(|kind| provide_pipes(to, kind))
}

/// The host has its look after each of these.
fn scoped<A: Value, T: Value>(
    to: &mut Provider,
    name: (&'static str, &'static str),
    function: impl Fn(&mut Scope, A) -> Result<T> + Send + Sync + 'static,
) -> Result<()> {
    to.with_memory(name, move |memory, State { task, table, .. }, arguments| {
        let mut scope = Scope { task: super::running(task)?, table, memory };
        let value = function(&mut scope, arguments)?;
        scope.task.advance(scope.memory, scope.table).map(|()| value)
    })
}

fn provide_messages(to: &mut Provider) -> Result<()> {
    scoped(to, (REQUEST, "consume_body"), |it, (this, verdict): (Resource<Request>, u32)| {
        it.table.delete(this)?;
        it.task.consume_request(verdict, it.memory)
    })?;
    scoped(to, (REQUEST, "drop"), |it, this: Resource<Request>| {
        Ok(it.table.delete(this).map(drop)?)
    })?;
    scoped(to, (RESPONSE, "new"), |it, (headers, contents, trailers)| {
        let mut headers: FieldMap = it.table.delete(headers)?;
        headers.set_immutable();
        let (response, delivery) = it.task.new_response((headers, contents, trailers))?;
        Ok((it.table.push(response)?, delivery))
    })?;
    scoped(to, (RESPONSE, "get_status_code"), |it, this: Resource<Response>| {
        Ok(it.table.get(&this)?.status.as_u16())
    })?;
    scoped(to, (RESPONSE, "set_status_code"), |it, (this, code): (Resource<Response>, u16)| {
        let status = http::StatusCode::from_u16(code).ok().filter(|_| code < 600);
        let response = it.table.get_mut(&this)?;
        Ok(status.map(|status| response.status = status).ok_or(()))
    })?;
    scoped(to, (RESPONSE, "get_headers"), |it, this: Resource<Response>| {
        let headers = it.table.get(&this)?.headers.clone();
        Ok(it.table.push(headers)?)
    })?;
    scoped(to, (RESPONSE, "drop"), |it, this| {
        it.task.drop_response(it.table.delete(this)?, it.memory);
        Ok(())
    })
}

fn provide_task(to: &mut Provider) -> Result<()> {
    scoped(to, (TASK, "return"), |it, response: Result<Resource<Response>, ErrorCode>| {
        it.task.send(it.table.delete(response.map_err(error_code)?)?, it.memory)
    })?;
    scoped(to, (TASK, "cancel"), |_, ()| -> Result<()> { bail!("nobody has cancelled the task") })?;
    scoped(to, (TASK, "new_set"), |it, ()| Ok(it.task.pipes.create_set()))?;
    scoped(to, (TASK, "drop_set"), |it, set| it.task.pipes.drop_set(set))?;
    scoped(to, (TASK, "join"), |it, (end, set)| it.task.pipes.join(end, set))?;
    scoped(to, (TASK, "poll"), |it, (set, address)| {
        let [code, end, outcome] = it.task.pipes.next_event(set)?.unwrap_or_default();
        let span = abi::span(it.memory.len(), address, 2, u32::SHAPE)?;
        it.memory[span].copy_from_slice([end, outcome].map(u32::to_le_bytes).as_flattened());
        Ok(code)
    })?;
    // A guest may use these even while it allocates for the host.
    to.plain((TASK, "get_context"), |mut caller: Caller<State>| {
        super::running(&mut caller.data_mut().task).map(|task| task.context)
    })?;
    to.plain((TASK, "set_context"), |mut caller: Caller<State>, context: u32| {
        super::running(&mut caller.data_mut().task).map(|task| task.context = context)
    })
}

fn provide_pipes(to: &mut Provider, kind: Kind) -> Result<()> {
    scoped(to, (kind.name, "new"), move |it, ()| {
        let (reader, writer) = it.task.pipes.create(kind);
        Ok(u64::from(writer) << u32::BITS | u64::from(reader))
    })?;
    for (side, [copy, cancel, drop]) in [
        (Side::Reader, ["read", "cancel_read", "drop_reader"]),
        (Side::Writer, ["write", "cancel_write", "drop_writer"]),
    ] {
        let begin = move |it: &mut Scope, (end, address, count)| {
            it.task.pipes.begin((kind, side, end), (address, count), it.memory)?;
            it.task.advance(it.memory, it.table)?;
            Ok(it.task.pipes.outcome(end))
        };
        match kind.is_future {
            true => scoped(to, (kind.name, copy), move |it, (end, at)| begin(it, (end, at, 1)))?,
            false => scoped(to, (kind.name, copy), begin)?,
        }
        scoped(to, (kind.name, cancel), move |it, end| it.task.pipes.cancel(kind, side, end))?;
        scoped(to, (kind.name, drop), move |it, end| it.task.pipes.drop_end(kind, side, end))?;
    }
    Ok(())
}
