//! WASI's variants and records in the canonical ABI. Cases stand in the order of their definitions.

use wasmtime::component::Resource;
use wasmtime::{Result, bail};
use wasmtime_wasi::p2::bindings::clocks::wall_clock::Datetime;
use wasmtime_wasi::p2::bindings::io::streams::{Error, StreamError};

use super::abi::{Place, Reader, Shape, Value, Writer, passes_as};

macro_rules! variant {
    ($type:ident $(<$($generic:ident),*>)?: $($case:ident $(($value:ident: $payload:ty))?),*) => {
        const _: () = {
            #[allow(clippy::enum_variant_names)]
            enum Case { $($case),* }

            const fn payload$(<$($generic: Value),*>)?() -> Shape {
                Shape::overlay(&[$($(<$payload>::SHAPE,)?)*])
            }

            impl$(<$($generic: Value),*>)? Value for $type$(<$($generic),*>)? {
                const SHAPE: Shape = Shape::record(&[u8::SHAPE, payload$(::<$($generic),*>)?()]);

                fn lift(from: &mut Reader, mut at: Place) -> Result<Self> {
                    let case = match at.field(u8::SHAPE) {
                        slot @ Place::Slot(_) => u32::lift(from, slot)?,
                        address => u8::lift(from, address)?.into(),
                    };
                    let _at = at.field(const { payload$(::<$($generic),*>)?() });
                    $(if case == Case::$case as u32 {
                        return Ok($type::$case$((<$payload>::lift(from, _at)?))?);
                    })*
                    bail!("{case} is no case of {}", stringify!($type))
                }

                fn lower(self, to: &mut Writer, mut at: Place) -> Result<()> {
                    let case = at.field(u8::SHAPE);
                    let _at = at.field(const { payload$(::<$($generic),*>)?() });
                    match self {
                        $($type::$case$(($value))? => {
                            $($value.lower(to, _at)?;)?
                            (Case::$case as u8).lower(to, case)
                        })*
                    }
                }
            }
        };
    };
}

macro_rules! record {
    ($type:ident: $($field:ident: $value:ty),*) => {
        passes_as!(
            $type,
            ($($value,)*),
            |($($field,)*)| Ok($type { $($field),* }),
            |it: $type| ($(it.$field,)*)
        );
    };
}

use std::result::Result as Either;

variant!(Option<T>: None, Some(it: T));
variant!(Either<T, E>: Ok(it: T), Err(it: E));

record!(Datetime: seconds: u64, nanoseconds: u32);
variant!(StreamError: LastOperationFailed(it: Resource<Error>), Closed);

/// Each version of `wasi:http` has types of its own, nearly all of which are alike.
macro_rules! http_types {
    ($version:ident, $($header_errors:tt)*) => {
        const _: () = {
            use wasmtime_wasi_http::$version::bindings::http::types::*;

            variant!(Method: Get, Head, Post, Put, Delete, Connect, Options, Trace, Patch, Other(it: String));
            variant!(Scheme: Http, Https, Other(it: String));
            variant!(HeaderError: $($header_errors)*);
            record!(DnsErrorPayload: rcode: Option<String>, info_code: Option<u16>);
            record!(TlsAlertReceivedPayload: alert_id: Option<u8>, alert_message: Option<String>);
            record!(FieldSizePayload: field_name: Option<String>, field_size: Option<u32>);
            variant!(
                ErrorCode: DnsTimeout,
                DnsError(it: DnsErrorPayload),
                DestinationNotFound,
                DestinationUnavailable,
                DestinationIpProhibited,
                DestinationIpUnroutable,
                ConnectionRefused,
                ConnectionTerminated,
                ConnectionTimeout,
                ConnectionReadTimeout,
                ConnectionWriteTimeout,
                ConnectionLimitReached,
                TlsProtocolError,
                TlsCertificateError,
                TlsAlertReceived(it: TlsAlertReceivedPayload),
                HttpRequestDenied,
                HttpRequestLengthRequired,
                HttpRequestBodySize(it: Option<u64>),
                HttpRequestMethodInvalid,
                HttpRequestUriInvalid,
                HttpRequestUriTooLong,
                HttpRequestHeaderSectionSize(it: Option<u32>),
                HttpRequestHeaderSize(it: Option<FieldSizePayload>),
                HttpRequestTrailerSectionSize(it: Option<u32>),
                HttpRequestTrailerSize(it: FieldSizePayload),
                HttpResponseIncomplete,
                HttpResponseHeaderSectionSize(it: Option<u32>),
                HttpResponseHeaderSize(it: FieldSizePayload),
                HttpResponseBodySize(it: Option<u64>),
                HttpResponseTrailerSectionSize(it: Option<u32>),
                HttpResponseTrailerSize(it: FieldSizePayload),
                HttpResponseTransferCoding(it: Option<String>),
                HttpResponseContentCoding(it: Option<String>),
                HttpResponseTimeout,
                HttpUpgradeFailed,
                HttpProtocolError,
                LoopDetected,
                ConfigurationError,
                InternalError(it: Option<String>)
            );
        };
    };
}

http_types!(p2, InvalidSyntax, Forbidden, Immutable);
http_types!(p3, InvalidSyntax, Forbidden, Immutable, SizeExceeded, Other(it: Option<String>));
