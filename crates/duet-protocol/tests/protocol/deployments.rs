//! Profiles, parameters and derived keys.

use duet_model::{NoiseSettings, Rule};
use duet_protocol::*;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

fn create_deployment(change: fn(&mut Profile)) -> Result<Deployment, Error> {
    let [mut leader, mut helper] = PARTIES.map(create_profile);
    change(&mut leader);
    change(&mut helper);
    Deployment::new(leader, helper)
}

#[test]
fn id_covers_parameters_and_keys_but_not_addresses() {
    let get_id = |change| create_deployment(change).unwrap().get_id();
    let id = get_id(|_| {});
    assert_eq!(get_id(|profile| profile.endpoints.push("https://worker.example".into())), id);
    assert_eq!(get_id(|profile| profile.authority_pem.push('x')), id);
    assert_ne!(get_id(|profile| profile.parameters.seed += 1), id);
    assert_ne!(get_id(|profile| profile.parameters.learning.rating_mean += 0.1), id);
    assert_ne!(get_id(|profile| profile.parameters.learning.unit /= 2), id);
    assert_ne!(get_id(|profile| profile.keys.exchange[0] ^= 1), id);
    assert_ne!(Deployment::new(create_profile(Party::Helper), create_profile(Party::Leader)).unwrap().get_id(), id);
}

#[test]
fn signatures_do_not_transfer_to_another_deployment() {
    let (fixture, other) = (Fixture::new(), create_deployment(|profile| profile.parameters.seed += 1).unwrap());
    assert!(fixture.sealing_keys.verify(&other).is_err());
    assert!(fixture.sign_version(Round(0), &[]).verify(&other).is_err());
}

#[test]
fn invalid_profiles_are_refused_with_the_name_of_the_value() {
    let assert_refused = |change, expected| {
        let error = create_deployment(change).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    };
    assert_refused(|profile| profile.format_version = 0, "format_version=0");
    assert_refused(|profile| profile.parameters.catalog_rows = 0, "catalog_rows=0");
    assert_refused(|profile| profile.parameters.min_round_size = 101, "min_round_size=101");
    assert_refused(|profile| profile.parameters.max_staleness = 0, "max_staleness=0");
    assert_refused(|profile| profile.parameters.max_round_size = u32::MAX, "max_round_size");
    assert_refused(|profile| profile.parameters.seed = profile.keys.exchange[0].into(), "different parameters");
    assert_refused(|profile| profile.keys.identity = PublicKey::default(), "same identity key");
}

#[test]
fn shards_partition_the_catalog() {
    for catalog_rows in [1, 1023, 1024, 1025, 524_288, 524_289, 2_000_000, duet_dpf::MAX_CATALOG_ROWS] {
        let parameters = Parameters { catalog_rows, ..create_profile(Party::Leader).parameters };
        let mut next_row = 0;
        for rows in (0..parameters.get_shard_count()).map(|index| parameters.get_shard_rows(index)) {
            assert!(rows.start == next_row && !rows.is_empty(), "catalog_rows={catalog_rows}");
            assert!((rows.start as usize).is_multiple_of(duet_dpf::TILE_ROWS));
            next_row = rows.end;
        }
        assert_eq!(next_row, catalog_rows);
        assert!(parameters.get_shard_rows(u32::MAX).is_empty());
    }
}

#[test]
fn the_differential_privacy_mode_cannot_switch_to_or_from_the_ranking_rule() {
    for (rule, other_rule) in [(Rule::BuiltIn, Rule::Ranking), (Rule::Ranking, Rule::BuiltIn)] {
        let mut parameters = Parameters::new(1_000, 4_000, 4_000);
        parameters.learning.rule = rule;
        let changed = MutableParameters { rule: other_rule, ..(&parameters).into() };
        parameters.validate_changes(changed).unwrap();
        parameters.learning.noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 1 });
        parameters.validate_changes((&parameters).into()).unwrap();
        assert!(parameters.validate_changes(changed).unwrap_err().to_string().contains("must stay"));
    }
}

#[test]
fn operators_share_the_verify_key_but_not_the_noise() {
    let deployment = Fixture::new().deployment;
    let [leader, helper] = PARTIES.map(|party| get_secret(party).derive_worker_secrets(&deployment, party));
    assert_eq!(
        leader.derive_verify_key(&deployment, Version(5)).0,
        helper.derive_verify_key(&deployment, Version(5)).0
    );
    let derive_noise = |secrets: &WorkerSecrets, round, shard| {
        let context = NoiseContext { round: Round(round), list_hash: Some(Digest::default()) };
        secrets.derive_noise_seed(&deployment, context, shard).0
    };
    for other in [derive_noise(&helper, 0, 0), derive_noise(&leader, 1, 0), derive_noise(&leader, 0, 1)] {
        assert_ne!(derive_noise(&leader, 0, 0), other);
    }
}

/// Without a `list_hash`, the expected seed is that of release 0.3.0.
#[test]
fn the_noise_seed_covers_the_list_unless_an_earlier_release_sealed_the_round() {
    let deployment = Fixture::new().deployment;
    let secrets = get_secret(Party::Leader).derive_worker_secrets(&deployment, Party::Leader);
    let noise_secret: [u8; 32] = borsh::to_vec(&secrets).unwrap()[64..96].try_into().unwrap();
    for list_hash in [None, Some(Digest([1; 32])), Some(Digest([2; 32]))] {
        let mut input = borsh::to_vec(&(24_u8, noise_secret, deployment.get_id(), 7_u64, 3_u32)).unwrap();
        input.extend(list_hash.iter().flat_map(|hash| hash.0));
        let seed = secrets.derive_noise_seed(&deployment, NoiseContext { round: Round(7), list_hash }, 3);
        assert_eq!(seed.0, hash_bytes(&input).0, "list_hash={list_hash:?}");
    }
}

#[test]
fn id_survives_json_for_any_floating_point_setting() {
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    for _ in 0..200 {
        let (mut profiles, rating_mean) = (PARTIES.map(create_profile), rng.random_range(1.0..5.0));
        profiles.iter_mut().for_each(|profile| profile.parameters.learning.rating_mean = rating_mean);
        let [leader, helper] = profiles;
        let deployment = Deployment::new(leader, helper).unwrap();
        let parsed: Deployment = serde_json::from_str(&serde_json::to_string(&deployment).unwrap()).unwrap();
        assert_eq!(parsed.get_id(), deployment.get_id(), "rating_mean={rating_mean}");
    }
}

mod known_issues {
    use super::*;

    /// Release 0.3.0 seals a list. Every disk returns to a backup in which that round is open, and this release seals it.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the list gets a second draw of noise")]
    fn a_list_that_both_releases_seal_has_one_draw_of_noise() {
        let deployment = Fixture::new().deployment;
        let secrets = get_secret(Party::Leader).derive_worker_secrets(&deployment, Party::Leader);
        let [old_seed, new_seed] = [None, Some(Digest([1; 32]))]
            .map(|list_hash| secrets.derive_noise_seed(&deployment, NoiseContext { round: Round(7), list_hash }, 0).0);
        assert!(old_seed == new_seed, "the list gets a second draw of noise");
    }
}
