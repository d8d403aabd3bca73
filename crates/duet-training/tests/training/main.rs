//! Tests of rating files, model files, learning, the guard and leakage.

mod guard;
mod honest_traffic;
mod leakage;
mod learning;
mod marks;
mod model_files;
mod quality;
mod ranking;
mod rating_columns;
mod rating_file_properties;
mod rating_files;

use duet_training::{Dataset, GeneratorOptions, Plan, PlanOptions};

fn generate_dataset(user_count: u32, track_count: u32) -> Dataset {
    Dataset::generate(&GeneratorOptions {
        seed: 1,
        user_count,
        track_count,
        ratings_per_user: 15..=45,
        zipf_exponent: 1.0,
    })
}

fn create_plan(dataset: Dataset, max_round_size: u32, epoch_count: u32) -> Plan {
    Plan::new(dataset, PlanOptions { max_round_size, epoch_count, ..PlanOptions::default() }).unwrap()
}
