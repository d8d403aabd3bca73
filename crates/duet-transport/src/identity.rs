//! What a certificate says about its holder.

/// The function of a certificate's holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// Stores and evaluates uploads.
    Worker,
    /// Holds a replica of the ledger.
    Coordinator,
    /// Runs administrative commands.
    Admin,
}

impl Role {
    pub(crate) const ALL: [Self; 3] = [Self::Worker, Self::Coordinator, Self::Admin];

    /// Returns the subject alternative name that grants this role. Clients verify it instead of the server's host.
    pub const fn get_dns_name(self) -> &'static str {
        match self {
            Self::Worker => "worker.duet.internal",
            Self::Coordinator => "coordinator.duet.internal",
            Self::Admin => "admin.duet.internal",
        }
    }
}

/// Which operator's authority issued a certificate, as seen from the local node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Side {
    /// The operator that runs the local node.
    Own,
    /// The other operator.
    Peer,
}
