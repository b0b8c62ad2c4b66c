//! The parts and listings of [static files](torpor_model::files). Each is uploaded as a component is.

use std::time::Duration;

use bytes::Bytes;
use http::request::Parts;
use http::{Method, StatusCode};
use serde_json::json;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_files::{LISTING_BYTES_MAX, PART_BYTES_MAX};
use torpor_model::files::Role;
use torpor_model::{Code, Digest, Problem, ServiceId};

use super::{CHANGES, COMPONENT_TIME_MAX, ControlEdge, render};
use crate::budget::tie;
use crate::code::FileUpload;
use crate::driver::ControlSeat;
use crate::edge::{Answer, Body, answer_of};

/// What every replica reads and writes for each part that a listing names.
const BYTES_PER_PART: u64 = 256;
const READ_TIME_MAX: Duration = Duration::from_secs(60);

impl ControlEdge {
    pub(super) async fn upload_files(
        &self,
        service: ServiceId,
        (kind, digest): (FileUpload, Digest),
        mut seat: ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let bytes_max = if kind == FileUpload::Part { PART_BYTES_MAX } else { LISTING_BYTES_MAX };
        let (upload, component) =
            (self.read(&mut seat, body, bytes_max, COMPONENT_TIME_MAX).await?, kind.name(digest));
        let seat = self.ask_for_room(seat, &service, component, upload.len()).await?;
        let (bundle, facts, role) =
            self.code.seal_files(seat.tenant(), (kind, digest), upload).await?;
        if let Role::Listing { parts } = &role {
            CHANGES.admit(&service.tenant, BYTES_PER_PART * parts.len() as u64).await?;
        }
        let request = ControlRequest::Upload { service, component, facts, role };
        Ok(render::stored(seat.ask(request, Some(bundle)).await?, &json!({ "digest": digest })))
    }

    /// The service's own row decides, and `HEAD` reads nothing else.
    pub(super) async fn download_files(
        &self,
        service: ServiceId,
        (kind, digest): (FileUpload, Digest),
        seat: ControlSeat<'_>,
        head: &Parts,
    ) -> Result<Answer, Problem> {
        let unknown =
            Code::ComponentNotFound.because(format!("{digest} was not uploaded to {service}"));
        let (tenant, component) = (seat.tenant(), (kind.name(digest), kind.into()));
        let reply = seat.ask(ControlRequest::Component { service, component }, None).await;
        let reply = reply.map_err(|it| if it.code == unknown.code { unknown } else { it })?;
        let ControlReply::Component { size_bytes, replicas } = reply else {
            unreachable!("{reply:?} for a component");
        };
        let content_type =
            if kind == FileUpload::Part { "application/octet-stream" } else { "application/json" };
        if head.method == Method::HEAD {
            return Ok(answer_of(StatusCode::OK, content_type, Bytes::new()));
        }
        let read = async {
            let permit = self.room_for_download(tenant, size_bytes as usize).await;
            Some(tie(self.code.uploaded_files((kind, digest), replicas).await?, permit))
        };
        let bytes = tokio::time::timeout(READ_TIME_MAX, read).await.ok().flatten();
        let absent =
            || Code::ShardUnavailable.because("no replica that answers has such an upload");
        Ok(answer_of(StatusCode::OK, content_type, bytes.ok_or_else(absent)?))
    }
}
