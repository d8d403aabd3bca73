//! `duet bench`.

use std::num::NonZeroUsize;

use anyhow::Result;
use duet_dpf::Backend;
use duet_dpf::bench::run_benchmark;

/// Time the server kernels, and check their results
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  duet bench --rows 2000000 --json\n  duet bench --threads 8\n  duet bench --backend portable"
)]
pub struct Arguments {
    /// The number of rows in the catalog
    #[arg(long, default_value_t = 200_000)]
    rows: u32,
    /// The instruction set [default: the fastest that this processor supports]
    #[arg(long)]
    backend: Option<Backend>,
    /// The number of threads that run each kernel at once. Each needs about 600 bytes of memory a row
    #[arg(long, default_value = "1", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: u16,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let backend = arguments.backend.unwrap_or_else(Backend::detect);
    let thread_count = NonZeroUsize::try_from(usize::from(arguments.threads))?;
    let report = serde_json::to_value(run_benchmark(arguments.rows, backend, thread_count)?)?;
    if arguments.json {
        println!("{report}");
        return Ok(());
    }
    for (name, value) in report.as_object().into_iter().flatten() {
        match value.as_f64() {
            Some(number) if value.is_f64() => println!("{name:<32}{number:.3}"),
            _ => println!("{name:<32}{}", value.to_string().trim_matches('"')),
        }
    }
    Ok(())
}
