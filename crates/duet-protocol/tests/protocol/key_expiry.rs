//! The expiry and the deletion of HPKE keys.

use std::time::Duration;

use duet_protocol::{Day, OperatorSecret, Party, SealingKeyId};

use crate::fixture::{Fixture, KEY_EXPIRY, get_secret};

#[test]
fn a_key_is_refused_from_its_expiry_on_or_without_one() {
    let Fixture { deployment, sealing_keys: mut keys } = Fixture::new();
    let expiry_time = Duration::from_hours(24) * KEY_EXPIRY.0.into();
    keys.check_expiry(expiry_time - Duration::from_secs(1)).unwrap();
    assert!(keys.check_expiry(expiry_time).is_err());

    keys.helper = get_secret(Party::Helper).sign_sealing_key(&deployment, SealingKeyId::default()).unwrap();
    keys.verify(&deployment).unwrap();
    assert!(keys.check_expiry(expiry_time - Duration::from_secs(1)).is_err());
    keys.helper.value.id = SealingKeyId::new(KEY_EXPIRY, [0; 10]);
    assert!(keys.verify(&deployment).is_err());
}

#[test]
fn a_deletion_removes_the_earlier_keys_and_changes_no_other() {
    let (original, mut secret) = (get_secret(Party::Helper), get_secret(Party::Helper));
    let derive = |secret: &OperatorSecret, id| secret.derive_opening_seed(id).map(|seed| seed.0);
    assert!(derive(&original, SealingKeyId::default()).is_some());
    for (requested_offset, expected_offset) in [(1, 1), (5, 5), (2, 5)] {
        secret.delete_sealing_keys(KEY_EXPIRY.add_days(requested_offset));
        secret = serde_json::from_str(&serde_json::to_string(&secret).unwrap()).unwrap();
        assert_eq!(secret.derive_public_keys(), original.derive_public_keys());
        assert_eq!(derive(&secret, SealingKeyId::default()), None);
        for offset in 0..8 {
            let id = original.derive_sealing_key_id(Day(KEY_EXPIRY.0 + offset), SealingKeyId::default());
            assert_eq!(derive(&secret, id), derive(&original, id).filter(|_| offset >= expected_offset));
        }
    }
}

#[test]
fn a_key_with_a_distant_expiry_is_refused() {
    let keys = Fixture::new().sealing_keys;
    for (day_count, is_accepted) in [(5, true), (6, false), (365, false)] {
        let unix_time = Duration::from_hours(24) * (KEY_EXPIRY.0 - day_count).into();
        assert_eq!(keys.check_expiry(unix_time).is_ok(), is_accepted, "the key expires in {day_count} days");
    }
}
