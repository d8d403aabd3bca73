//! The geometry of the catalog. Only a record that both operators have signed changes it, because the keys of a geometry that
//! one operator chose could show that operator the rows.

use std::sync::Arc;

use duet_protocol::{Deployment, Error, Geometry, MutableParameters, SignedVersion};

use super::Connection;

impl Connection {
    /// Returns the deployment in the geometry of the latest version that this connection has seen.
    pub fn get_current_deployment(&self) -> Arc<Deployment> {
        self.shared.current_deployment.lock().clone()
    }

    /// Returns the geometry of a version whose record has `changed_parameters`.
    pub(crate) fn derive_geometry(&self, changed_parameters: Option<MutableParameters>) -> Geometry {
        self.get_deployment().get_first_parameters().apply_changes(changed_parameters).get_geometry()
    }

    /// Returns the deployment in `geometry`.
    pub(crate) fn derive_deployment(&self, geometry: Geometry) -> Result<Arc<Deployment>, Error> {
        match self.get_current_deployment() {
            current if current.get_geometry() == geometry => Ok(current),
            current => current.with_geometry(geometry).map(Arc::new),
        }
    }

    /// Adopts the geometry of `version` if that has more rows. It fails unless both operators have signed such a version.
    pub(super) fn record_geometry(&self, version: &SignedVersion) -> Result<(), Error> {
        let geometry = version.record.get_geometry(self.get_deployment());
        let mut current = self.shared.current_deployment.lock();
        if geometry.row_count > current.get_geometry().row_count {
            version.verify(&current)?;
            *current = Arc::new(current.with_geometry(geometry)?);
        }
        Ok(())
    }
}
