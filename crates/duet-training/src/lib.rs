//! Training runs over a data set in which each user stands for one phone.
//!
//! A [`Dataset`] and a [`Schedule`] form a [`Plan`]. [`run_training`] executes the plan on a
//! [`Backend`], which is either [`PlaintextBackend`] or a cluster, and measures the model after each
//! round. Both backends produce the same rows bit for bit.

mod admission;
mod churn;
mod dataset;
mod dataset_reader;
mod generator;
mod guarded_model;
pub mod hostile;
mod injection;
pub mod leakage;
mod library_schedule;
mod metrics;
pub mod model_file;
mod plaintext;
mod plan;
mod plot;
mod rating_file;
mod schedule;
mod served_model;
mod training;

pub use admission::UnlistedCounts;
pub use dataset::{Dataset, TestRating};
pub use dataset_reader::ReadSummary;
pub use generator::GeneratorOptions;
pub use injection::InjectedUpdate;
pub use library_schedule::LibrarySchedule;
pub use metrics::{RankingQuality, compute_ndcg, list_scored_users, measure_ranking, measure_rmse};
pub use plaintext::PlaintextBackend;
pub use plan::{Plan, PlanOptions};
pub use plot::render_learning_curve;
pub use rating_file::{Columns, DecimalSeparator, ReadError, ReadOptions, Separator};
pub use schedule::Schedule;
pub use served_model::ServedModel;
pub use training::{Backend, CurvePoint, Progress, run_training};
