//! Chooses the rotations that new certificates name, and those that nodes then require.
//!
//! Requiring one rotation refuses every certificate from before it. A certificate also names earlier rotations, because
//! nodes and the other operator require them until they get their new files.

use duet_transport::{RequiredRotations, RotationIds};

/// A certificate names this many rotations, in 17 bytes each, unless the files require more. A verifier must get a new
/// file within as many rotations after the administrator's files stop requiring what it requires.
pub(crate) const MAX_NAMED_ROTATIONS: usize = 128;

/// What the files on the administrator's machine require.
pub(crate) struct KnownRotations {
    /// By the key directory, which may be an old backup.
    pub(crate) local: RequiredRotations,
    /// By the profile and the deployment file, which the other operator follows.
    pub(crate) published: RequiredRotations,
}

impl KnownRotations {
    /// Returns the IDs that the certificates of the rotation `id` name, and the new requirement. `issued` has the IDs
    /// of every recorded certificate.
    pub(crate) fn rotate<'a>(&self, id: u64, issued: impl Iterator<Item = &'a [u64]>) -> (Vec<u64>, RequiredRotations) {
        let Self { local, published } = self;
        let previous = issued.max_by_key(|ids| ids.iter().filter(|id| local.admin.contains(id)).count());
        let previous = previous.unwrap_or_default();
        let required = [&local.admin, &local.node, &published.admin, &published.node];
        let required = RotationIds::from_iter(required.into_iter().flatten().copied());
        let others = previous.iter().filter(|id| !required.contains(id));
        let ids = [id]
            .iter()
            .chain(&required)
            .chain(others)
            .copied()
            .take(MAX_NAMED_ROTATIONS.max(1 + required.len()))
            .collect();
        // The key directory knows of every revocation that precedes its latest rotation, or of a later one.
        let unknown_revocations = published.node.iter().filter(|id| local.admin.contains(id) || !previous.contains(id));
        let node = local.node.iter().chain(unknown_revocations).copied().collect();
        (ids, RequiredRotations { admin: [id].into(), node })
    }

    /// Returns whether a certificate that names `ids` is from the latest rotation.
    pub(crate) fn is_latest(&self, ids: &[u64]) -> bool {
        !self.local.admin.is_empty() && self.local.admin.union(&self.published.admin).all(|id| ids.contains(id))
    }

    /// Returns the requirement that refuses every certificate from before the latest rotation.
    pub(crate) fn revoke(&self) -> RequiredRotations {
        RequiredRotations { admin: self.local.admin.clone(), node: self.local.admin.clone() }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn is_accepted(ids: &[u64], required: &RotationIds) -> bool {
        required.iter().all(|id| ids.contains(id))
    }

    /// Each run starts with the files that release 0.4.0 leaves after 5 rotations and a revocation after the third.
    #[test]
    fn certificates_stay_small_and_are_accepted_exactly_until_they_are_revoked() {
        for (seed, revocation_probability, profile_probability) in [(0, 0.0, 0.0), (1, 0.5, 0.5), (2, 0.9, 0.002)] {
            let mut rng = StdRng::seed_from_u64(seed);
            let first_ids: [u64; 5] = rng.random();
            let get_first = |count| RotationIds::from_iter(first_ids[..count].iter().copied());
            let mut issued = Vec::from_iter((1..=5).map(|count| Vec::from_iter(get_first(count))));
            let local = RequiredRotations { admin: get_first(5), node: get_first(3) };
            let mut known = KnownRotations { published: local.clone(), local };
            let (mut first_valid_index, mut recent_requirements) = (2, Vec::new());
            for _ in 0..5000 {
                recent_requirements.extend([known.local.clone(), known.published.clone()]);
                recent_requirements.drain(..recent_requirements.len().saturating_sub(200));
                let ids;
                (ids, known.local) = known.rotate(rng.random(), issued.iter().rev().take(3).map(Vec::as_slice));
                assert!(ids.len() <= MAX_NAMED_ROTATIONS && known.is_latest(&ids));
                let oldest = &recent_requirements[0];
                assert!([oldest, &known.published].iter().all(|old| is_accepted(&ids, &(&old.admin | &old.node))));
                assert!(!is_accepted(issued.last().unwrap(), &known.local.admin));
                issued.push(ids);
                if rng.random_bool(revocation_probability) {
                    (known.local, first_valid_index) = (known.revoke(), issued.len() - 1);
                }
                if rng.random_bool(profile_probability) {
                    known.published = known.local.clone();
                }
                for index in [first_valid_index - 1, first_valid_index, rng.random_range(0..issued.len())] {
                    assert_eq!(is_accepted(&issued[index], &known.local.node), index >= first_valid_index);
                }
            }
        }
    }

    #[test]
    fn a_backup_learns_of_a_later_revocation_from_the_profile() {
        let issued = [vec![1], vec![2, 1]];
        for (published_id, expected) in [(1, vec![1]), (2, vec![1, 2]), (3, vec![1, 3])] {
            let known = KnownRotations {
                local: RequiredRotations { admin: [2].into(), node: [1].into() },
                published: RequiredRotations { admin: [published_id].into(), node: [published_id].into() },
            };
            let (ids, required) = known.rotate(9, issued.iter().map(Vec::as_slice));
            assert!(ids.contains(&published_id));
            assert_eq!(Vec::from_iter(required.node), expected);
        }
    }
}
