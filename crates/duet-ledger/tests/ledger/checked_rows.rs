//! The range check covers every row by default, and an upgraded chain changes to that at one co-signed version.

use duet_ledger::{BlockBody, Policy, Rules};
use duet_model::MAX_FULLY_CHECKED_ROWS;
use duet_protocol::{Parameters, Round, Version};

use crate::fixture::{Keys, LedgerPair};

fn create_pair(rules: Rules, checks_every_row: Option<bool>) -> LedgerPair {
    let mut parameters = Parameters { max_staleness: 3, ..Parameters::new(MAX_FULLY_CHECKED_ROWS + 1, 2, 2) };
    parameters.options.checks_every_row = checks_every_row;
    let mut pair = LedgerPair::new(Keys::with_parameters(parameters), Policy::new(2));
    pair.rules = rules;
    pair.advance_epoch();
    pair
}

#[test]
fn an_upgrade_checks_every_row_from_a_later_version_unless_the_operators_have_chosen() {
    for (rules, checks_every_row, expected_version, expected_round) in [
        (Rules::LATEST, None, 0, Some(0)),
        (Rules::V4, None, 1, Some(3)),
        (Rules::V4, Some(true), 1, Some(0)),
        (Rules::V4, Some(false), 1, None),
    ] {
        let mut pair = create_pair(rules, checks_every_row);
        for rules in [rules, Rules::LATEST, Rules::LATEST] {
            pair.commit_block(BlockBody { rules, ..pair.create_body() });
            let chain = pair.helper.get_chain();
            assert_eq!(chain.get_full_check_version(), Version(expected_version));
            assert_eq!((0..9).find(|round| chain.is_round_fully_checked(Round(*round))), expected_round);
        }
    }
}
