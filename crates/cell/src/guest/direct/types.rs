//! The variants and records that `wasi:http` has alike in 0.2 and 0.3. Both use the types of 0.2.

use wasmtime::Result;
use wasmtime_wasi_http::p2::bindings::http::types::{
    DnsErrorPayload, FieldSizePayload, TlsAlertReceivedPayload,
};
pub(super) use wasmtime_wasi_http::p2::bindings::http::types::{ErrorCode, Method, Scheme};

use super::abi::{Lift, Lower, Place, Reader, Shape, Value, Writer, variant};

macro_rules! record {
    ($type:ident: $($field:ident: $value:ty),*) => {
        impl Value for $type {
            const SHAPE: Shape = <($($value,)*)>::SHAPE;
        }

        impl Lift<'_> for $type {
            fn lift(from: &mut Reader, at: Place) -> Result<Self> {
                <($($value,)*)>::lift(from, at).map(|($($field,)*)| $type { $($field),* })
            }
        }

        impl Lower for $type {
            fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
                ($(self.$field,)*).lower(to, at)
            }
        }
    };
}
pub(super) use record;

variant!(both Method: Get, Head, Post, Put, Delete, Connect, Options, Trace, Patch, Other(it: String));
variant!(both Scheme: Http, Https, Other(it: String));
record!(DnsErrorPayload: rcode: Option<String>, info_code: Option<u16>);
record!(TlsAlertReceivedPayload: alert_id: Option<u8>, alert_message: Option<String>);
record!(FieldSizePayload: field_name: Option<String>, field_size: Option<u32>);
variant!(
    both ErrorCode: DnsTimeout,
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
