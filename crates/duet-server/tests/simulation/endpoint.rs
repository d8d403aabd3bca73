//! The two ends of a call: a node's outbox, and its handlers.

use std::sync::{Arc, mpsc};

use axum::body::{Body, to_bytes};
use axum::http::{Request, header};
use bytes::Bytes;
use duet_protocol::http::REFUSAL_TICKET_HEADER;
use duet_transport::{Client, EncodedCall, RpcError};
use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tower_service::Service;

use crate::node::{Node, ServerKind};
use crate::topology::NodeId;

pub type Response = Result<Bytes, RpcError>;
pub type NewCall = (NodeId, Message, oneshot::Sender<Response>);

#[derive(Clone)]
pub enum Message {
    Rpc(EncodedCall),
    /// A `POST` if it has a body. A response with an error status is an [`RpcError::Failed`] that holds the problem.
    Http {
        address: String,
        path: String,
        token: String,
        refusal_ticket: Option<String>,
        body: Option<Bytes>,
    },
}

/// Sends the calls of one node.
#[derive(Clone)]
pub struct Endpoint {
    pub source: NodeId,
    pub outbox: mpsc::Sender<NewCall>,
}

impl Endpoint {
    pub fn send(&self, message: Message) -> impl Future<Output = Response> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.outbox.send((self.source, message, sender)).unwrap();
        async { receiver.await.expect("the network answers every call") }
    }

    pub fn create_client(self) -> Client {
        Client::with_carrier(Arc::new(move |call| self.send(Message::Rpc(call)).boxed()))
    }
}

pub fn get_name(message: &Message) -> &str {
    match message {
        Message::Rpc(call) => &call.method_name,
        Message::Http { path, .. } => path,
    }
}

pub fn start_handler(node: &Node, source: NodeId, message: Message) -> JoinHandle<Response> {
    let (server, runtime) = (node.get_server().unwrap(), &node.process.as_ref().unwrap().runtime);
    match (message, &server.kind) {
        (Message::Rpc(call), _) => {
            let router = server.rpc_router.clone();
            runtime.spawn(async move { router.dispatch_encoded(source.get_role(), call).await })
        }
        (Message::Http { path, token, refusal_ticket, body, .. }, ServerKind::Worker(https_router)) => {
            let request = match body {
                Some(body) => Request::post(path).header(header::CONTENT_LENGTH, body.len()).body(Body::from(body)),
                None => Request::get(path).body(Body::empty()),
            };
            let (mut request, mut router) = (request.unwrap(), https_router.clone());
            request.headers_mut().insert(header::AUTHORIZATION, format!("Bearer {token}").parse().unwrap());
            if let Some(ticket) = refusal_ticket {
                request.headers_mut().insert(REFUSAL_TICKET_HEADER, ticket.parse().unwrap());
            }
            runtime.spawn(async move {
                let (head, body) = router.call(request).await.unwrap().into_parts();
                let body = to_bytes(body, usize::MAX).await.unwrap();
                if head.status.is_success() {
                    Ok(body)
                } else {
                    Err(RpcError::Failed(String::from_utf8_lossy(&body).into()))
                }
            })
        }
        (Message::Http { .. }, ServerKind::Coordinator(_)) => unreachable!("phones call only workers"),
    }
}
