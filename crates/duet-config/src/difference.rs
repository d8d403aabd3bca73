//! Names the key in which two choices of the parameters differ.

use duet_protocol::Parameters;
use serde_json::{Value, json};

/// Returns a message that names the first key whose value in `actual` is not the one in `expected`.
pub fn find_difference(expected: &Parameters, actual: &Parameters) -> Option<String> {
    let [expected, actual] = [expected, actual].map(|parameters| {
        let mut value = json!(parameters);
        // The serialized settings omit a unit of 64.
        value["learning"]["unit"] = parameters.learning.unit.into();
        value
    });
    compare_values("parameters", &expected, &actual)
}

fn compare_values(path: &str, expected: &Value, actual: &Value) -> Option<String> {
    if let (Some(left), Some(right)) = (expected.as_object(), actual.as_object()) {
        let compare_key = |key: &String| compare_values(&format!("{path}.{key}"), &expected[key], &actual[key]);
        return left.keys().chain(right.keys()).find_map(compare_key);
    }
    (expected != actual).then(|| format!("{path} is {actual}, expected {expected}"))
}
