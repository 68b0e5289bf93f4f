//! Keeps a Flight action, such as a commit, from overtaking an earlier upload of its connection.
//!
//! Each request runs in a task of its own, and the ADBC driver does not wait for the reply to an
//! upload whose source has failed. Its next call can be the commit that this upload must fail.

use std::sync::Arc;

use axum::http::Request;
use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

/// An extension of each `DoPut` request. Later actions wait until it is dropped.
#[derive(Clone)]
pub struct UploadArrival {
    _guard: Arc<DropGuard>,
}

#[derive(Default)]
pub(super) struct UploadOrder(Mutex<Vec<CancellationToken>>);

impl UploadOrder {
    /// Call it in the order of arrival. Returns a future that ends when `request` may start.
    pub fn admit_request<B>(&self, request: &mut Request<B>) -> impl Future<Output = ()> + use<B> {
        let mut uploads = self.0.lock();
        uploads.retain(|upload| !upload.is_cancelled());
        let mut earlier_uploads = Vec::new();
        if request.uri().path().ends_with("/DoPut") {
            let upload = CancellationToken::new();
            let _guard = Arc::new(upload.clone().drop_guard());
            request.extensions_mut().insert(UploadArrival { _guard });
            uploads.push(upload);
        } else if request.uri().path().ends_with("/DoAction") {
            earlier_uploads.clone_from(&uploads);
        }
        async move {
            for upload in earlier_uploads {
                upload.cancelled().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn an_action_waits_only_for_earlier_uploads() {
        let order = UploadOrder::default();
        let [mut first, mut action, mut second] =
            ["/DoPut", "/DoAction", "/DoPut"].map(|path| Request::post(path).body(()).unwrap());
        assert!(order.admit_request(&mut first).now_or_never().is_some());
        let mut admission = Box::pin(order.admit_request(&mut action));
        assert!(order.admit_request(&mut second).now_or_never().is_some());
        assert!((&mut admission).now_or_never().is_none());
        drop(first);
        assert!(admission.now_or_never().is_some());
    }
}
