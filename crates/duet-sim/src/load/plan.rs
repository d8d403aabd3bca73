//! The behavior of one session.

use duet_protocol::{Party, Round};
use rand::{Rng, RngExt};

use crate::history::UploadKind;
use crate::scenario::Scenario;

/// The fraction of a round's sessions that rate its new hits.
const HIT_FRACTION: f64 = 1.0 / 3.0;

/// The behaviors that end a session without an ack exclude each other. The others are independent.
#[derive(Clone, Copy)]
pub(super) struct SessionPlan {
    /// `None` if the phone drops out after its fetch.
    pub upload: Option<UploadKind>,
    pub loses_ack: bool,
    pub is_duplicated: bool,
    pub is_late: bool,
    pub has_hostile_values: bool,
    pub has_false_checksum: bool,
    /// The round whose new hits the phone also rates.
    pub hit_round: Option<Round>,
    /// The operator that stores a one-sided upload.
    pub storing_party: Party,
    /// The part of a truncated upload that is sent.
    pub sent_fraction: f64,
    /// Seeds the values of the update.
    pub seed: u64,
}

impl SessionPlan {
    /// Draws the plan of a session that is expected to upload in `round`.
    pub fn draw(scenario: &Scenario, round: Round, rng: &mut impl Rng) -> Self {
        let phones = &scenario.phones;
        let mut remainder: f64 = rng.random();
        let endings = [
            (phones.drop_after_fetch, None),
            (phones.drop_during_upload, Some(UploadKind::Truncated)),
            (phones.one_sided, Some(UploadKind::OneSided)),
            (phones.malformed, Some(UploadKind::Malformed)),
        ];
        let ending = endings.into_iter().find(|(fraction, _)| {
            remainder -= fraction;
            remainder < 0.0
        });
        let mut plan = Self {
            upload: ending.map_or(Some(UploadKind::Valid), |(_, upload)| upload),
            loses_ack: rng.random_bool(phones.lose_ack),
            is_duplicated: rng.random_bool(phones.duplicate),
            is_late: rng.random_bool(phones.late),
            storing_party: if rng.random() { Party::Leader } else { Party::Helper },
            sent_fraction: rng.random(),
            seed: rng.random(),
            has_hostile_values: draw_if_possible(phones.hostile_values, rng),
            has_false_checksum: draw_if_possible(phones.false_checksum, rng),
            hit_round: (scenario.ratings.new_hit_count > 0 && rng.random_bool(HIT_FRACTION)).then_some(round),
        };
        let is_forged = draw_if_possible(phones.forged_values, rng);
        if plan.upload == Some(UploadKind::Valid) && scenario.updates.source.has_range_check() {
            if plan.has_hostile_values {
                plan.upload = Some(UploadKind::OutOfRange);
            } else if is_forged {
                plan.upload = Some(UploadKind::Forged);
            }
        }
        plan
    }

    /// Returns whether the session's keys are those of the phone's own rows and the scenario's source of values.
    pub fn has_ordinary_keys(&self) -> bool {
        let is_honest = !matches!(self.upload, Some(UploadKind::Malformed | UploadKind::Forged))
            && !self.has_hostile_values
            && !self.has_false_checksum;
        is_honest && self.hit_round.is_none()
    }
}

/// Draws nothing for a behavior that is off, so that its existence changes no session of a scenario without it.
fn draw_if_possible(fraction: f64, rng: &mut impl Rng) -> bool {
    fraction > 0.0 && rng.random_bool(fraction)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::{Stream, create_rng};
    use crate::scenario::tests::parse_tables;

    #[test]
    fn each_behavior_has_its_fraction() {
        let tables = "ratings.new_hit_count = 1\nupdates.source = 'uniform'\n\
                      [phones]\ndrop_after_fetch = 0.3\none_sided = 0.1\nmalformed = 0.2\nlose_ack = 1.0";
        let scenario = parse_tables(tables).unwrap();
        let mut rng = create_rng(1, Stream::Sessions, 0);
        let plans: Vec<_> = (0..40_000).map(|_| SessionPlan::draw(&scenario, Round(7), &mut rng)).collect();
        let get_percentage = |upload| (plans.iter().filter(|plan| plan.upload == upload).count() + 200) / 400;
        let kinds = [UploadKind::Truncated, UploadKind::OneSided, UploadKind::Malformed, UploadKind::Valid];
        assert_eq!((get_percentage(None), kinds.map(|kind| get_percentage(Some(kind)))), (30, [0, 10, 20, 40]));
        assert_eq!((plans.iter().filter(|plan| plan.hit_round == Some(Round(7))).count() + 200) / 400, 33);
        assert!(plans.iter().all(|plan| plan.loses_ack && !plan.is_late));
    }
}
