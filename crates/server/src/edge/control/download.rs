//! Gives a tenant back the very bytes that it uploaded to a service.

use http::StatusCode;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::files::UploadKind;
use torpor_model::{Code, Digest, Problem, ServiceId};

use super::{COMPONENT_TIME_MAX, ControlEdge};
use crate::budget::tie;
use crate::driver::ControlSeat;
use crate::edge::{Answer, answer_of};

impl ControlEdge {
    /// The service's own record decides, so knowing a digest is not enough to read its bytes.
    pub(super) async fn download(
        &self,
        service: ServiceId,
        component: Digest,
        seat: ControlSeat<'_>,
    ) -> Result<Answer, Problem> {
        let (tenant, wanted) = (seat.tenant(), (component, UploadKind::Component));
        let reply =
            seat.ask(ControlRequest::Component { service, component: wanted }, None).await?;
        let ControlReply::Component { size_bytes, replicas } = reply else {
            unreachable!("{reply:?} for a component");
        };
        let read = async {
            let permit = self.room_for_download(tenant, size_bytes as usize).await;
            Some(tie(self.code.original(component, &replicas).await?, permit))
        };
        let bytes = tokio::time::timeout(COMPONENT_TIME_MAX, read).await.ok().flatten();
        let absent = || Code::ShardUnavailable.because("no replica that answers has the component");
        Ok(answer_of(StatusCode::OK, "application/wasm", bytes.ok_or_else(absent)?))
    }
}
