//! Ends the requests of phones in order when the worker is asked to stop, so that none has to send its body again.

use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use duet_control::TIMING;
use duet_protocol::http::ErrorCode;
use tokio::sync::{RwLock, SetOnce};

use crate::Failure;

/// Returns a `router` that refuses new requests once `stop_signal` is set, and a future that resolves when the earlier
/// ones have been answered.
pub(super) fn refuse_after_stop(
    router: Router,
    stop_signal: Arc<SetOnce<()>>,
) -> (Router, impl Future<Output = Result<()>>) {
    // Each request holds a read guard.
    let requests = Arc::new(RwLock::new(()));
    let (router_requests, router_signal) = (requests.clone(), stop_signal.clone());
    let handle_request = move |request: Request, next: Next| {
        let guard = router_requests.clone().try_read_owned().ok().filter(|_| !router_signal.initialized());
        async move {
            match guard {
                Some(_guard) => next.run(request).await,
                None => Failure::new(ErrorCode::Unavailable, "this worker is stopping").into_response(),
            }
        }
    };
    let wait_until_idle = async move {
        stop_signal.wait().await;
        drop(requests.write().await);
        // The last responses are still in their connections' buffers.
        tokio::time::sleep(TIMING.retry_delay).await;
        Ok(())
    };
    (router.layer(from_fn(handle_request)), wait_until_idle)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use axum::body::Body;
    use axum::http::StatusCode;
    use axum::http::header::RETRY_AFTER;
    use axum::routing::get;
    use tokio::time::{Instant, sleep};
    use tower_service::Service;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stopping_worker_answers_earlier_requests_and_refuses_later_ones() {
        const HANDLER_DURATION: Duration = Duration::from_secs(2);
        let (stop_signal, start_time) = (Arc::new(SetOnce::new()), Instant::now());
        let (router, idle) =
            refuse_after_stop(Router::new().route("/", get(|| sleep(HANDLER_DURATION))), stop_signal.clone());
        let send_request = || router.clone().call(Request::new(Body::empty()));
        let mut earlier = pin!(send_request());
        assert!(futures::poll!(&mut earlier).is_pending());
        stop_signal.set(()).unwrap();

        let refusal = send_request().await.unwrap();
        assert_eq!(refusal.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(refusal.headers()[RETRY_AFTER], "1");
        let (response, result) = tokio::join!(earlier, idle);
        assert_eq!((response.unwrap().status(), result.unwrap()), (StatusCode::OK, ()));
        assert_eq!(start_time.elapsed(), HANDLER_DURATION + TIMING.retry_delay);
    }
}
