//! The co-signed settings of the range check, with their defaults.

use duet_model::{DeviceLimits, Rule};

use crate::Parameters;

impl Parameters {
    /// Returns the limits of a device in an epoch, or `None` under a rule whose uploads have no range check.
    pub fn get_device_limits(&self) -> Option<DeviceLimits> {
        (self.learning.rule != Rule::AppSupplied).then(|| DeviceLimits {
            max_listings: self.options.max_device_listings.unwrap_or(DeviceLimits::DEFAULT.max_listings),
            max_failures: self.options.max_device_failures.unwrap_or(DeviceLimits::DEFAULT.max_failures),
        })
    }
}
