//! How a call is defined.

use duet_transport::{Method, Role, Side};

pub(super) const WORKER: (Side, Role) = (Side::Own, Role::Worker);
pub(super) const COORDINATOR: (Side, Role) = (Side::Own, Role::Coordinator);
pub(super) const ADMIN: (Side, Role) = (Side::Own, Role::Admin);
pub(super) const PEER_WORKER: (Side, Role) = (Side::Peer, Role::Worker);
pub(super) const PEER_COORDINATOR: (Side, Role) = (Side::Peer, Role::Coordinator);

/// A call that only the primary executes.
pub trait PrimaryMethod: Method<Response = Option<Self::Output>> + Clone {
    /// The primary's answer.
    type Output: Send + 'static;
}

/// Defines request types, each with its server, its callers and its response.
macro_rules! define_methods {
    ($($(#[$doc:meta])* $server:ident $name:ident { $($field:ident: $type:ty),* } -> $response:ty,
        callers: [$($caller:ident),+] $(, bulk: $is_bulk:literal)?;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[allow(missing_docs, reason = "the method's documentation covers its fields")]
        pub struct $name { $(pub $field: $type),* }

        impl duet_transport::Method for $name {
            const NAME: &'static str = stringify!($name);
            const SERVER: duet_transport::Role = define_methods!(@role $server);
            const CALLERS: &'static [(duet_transport::Side, duet_transport::Role)] = &[$($caller),+];
            $(const IS_BULK: bool = $is_bulk;)?
            type Response = define_methods!(@response $server $response);
        }

        define_methods!(@output $server $name $response);
    )*};
    (@role Primary) => { duet_transport::Role::Coordinator };
    (@role $server:ident) => { duet_transport::Role::$server };
    (@response Primary $response:ty) => { Option<$response> };
    (@response $server:ident $response:ty) => { $response };
    (@output Primary $name:ident $response:ty) => { impl $crate::api::PrimaryMethod for $name { type Output = $response; } };
    (@output $server:ident $name:ident $response:ty) => {};
}
pub(super) use define_methods;
