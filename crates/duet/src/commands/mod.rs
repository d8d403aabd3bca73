//! The commands. Each module has an `Arguments` type, whose documentation is the command's help, and a `run` function.

mod abandon;
mod audit;
mod bench;
mod bench_ledger;
mod catalog;
mod check;
mod completions;
mod confirm_ledger;
mod coordinator;
mod demo;
mod drain;
mod init;
mod join;
mod leakage;
mod load;
mod local;
mod model;
mod parameters;
mod pause;
mod plan;
mod recommend;
mod recover;
mod remove;
mod resolve;
mod revoke;
mod rotate;
mod seal;
mod simulate;
mod simulate_proxy;
mod status;
mod token;
mod train;
mod withdraw;
mod worker;

use anyhow::Result;

use crate::operator::ConfigArgument;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Arguments),
    Train(train::Arguments),
    Recommend(recommend::Arguments),
    Leakage(leakage::Arguments),
    Local(local::Arguments),
    Plan(plan::Arguments),
    Bench(bench::Arguments),
    BenchLedger(bench_ledger::Arguments),
    Simulate(simulate::Arguments),
    SimulateProxy(simulate_proxy::Arguments),
    Load(load::Arguments),
    Check(check::Arguments),

    Init(init::Arguments),
    Join(join::Arguments),
    Coordinator(coordinator::Arguments),
    Worker(worker::Arguments),
    Status(status::Arguments),
    /// Refuse uploads and seal no round, at both operators, until `duet resume`
    #[command(after_help = "Example:\n  duet pause --config leader/duet.toml")]
    Pause(ConfigArgument),
    /// End this operator's pause
    #[command(after_help = "Example:\n  duet resume --config leader/duet.toml")]
    Resume(ConfigArgument),
    Seal(seal::Arguments),
    Drain(drain::Arguments),
    Remove(remove::Arguments),
    Rotate(rotate::Arguments),
    Revoke(revoke::Arguments),
    Recover(recover::Arguments),
    /// Continue after both operators' coordinators were restored, if `duet status` asks for that
    ///
    /// Run it at the leader. First start every worker of both operators whose disk is left, because only the workers know
    /// of acks that the restored ledgers lack. If all workers with such a record are stopped, those uploads are lost.
    #[command(after_help = "Example:\n  duet confirm-ledger --config leader/duet.toml")]
    ConfirmLedger(ConfigArgument),
    Resolve(resolve::Arguments),
    Abandon(abandon::Arguments),
    Model(model::Arguments),
    Catalog(catalog::Arguments),
    Parameters(parameters::Arguments),
    /// Withdraw this operator's pending approval of a restore, of new parameters, of a growth or of an abandonment
    #[command(after_help = "Example:\n  duet withdraw --config leader/duet.toml")]
    Withdraw(ConfigArgument),
    Audit(audit::Arguments),
    Token(token::Arguments),
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Demo(arguments) => demo::run(arguments),
            Self::Train(arguments) => train::run(arguments),
            Self::Recommend(arguments) => recommend::run(arguments),
            Self::Leakage(arguments) => leakage::run(arguments),
            Self::Local(arguments) => local::run(arguments),
            Self::Plan(arguments) => plan::run(arguments),
            Self::Bench(arguments) => bench::run(arguments),
            Self::BenchLedger(arguments) => bench_ledger::run(arguments),
            Self::Simulate(arguments) => simulate::run(arguments),
            Self::SimulateProxy(arguments) => simulate_proxy::run(arguments),
            Self::Load(arguments) => load::run(arguments),
            Self::Check(arguments) => check::run(arguments),

            Self::Init(arguments) => init::run(arguments),
            Self::Join(arguments) => join::run(arguments),
            Self::Coordinator(arguments) => coordinator::run(arguments),
            Self::Worker(arguments) => worker::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Pause(config) => pause::run(&config, true),
            Self::Resume(config) => pause::run(&config, false),
            Self::Seal(arguments) => seal::run(arguments),
            Self::Drain(arguments) => drain::run(arguments),
            Self::Remove(arguments) => remove::run(arguments),
            Self::Rotate(arguments) => rotate::run(arguments),
            Self::Revoke(arguments) => revoke::run(arguments),
            Self::Recover(arguments) => recover::run(arguments),
            Self::ConfirmLedger(config) => confirm_ledger::run(&config),
            Self::Resolve(arguments) => resolve::run(arguments),
            Self::Abandon(arguments) => abandon::run(arguments),
            Self::Model(arguments) => model::run(arguments),
            Self::Catalog(arguments) => catalog::run(arguments),
            Self::Parameters(arguments) => parameters::run(arguments),
            Self::Withdraw(config) => withdraw::run(&config),
            Self::Audit(arguments) => audit::run(arguments),
            Self::Token(arguments) => token::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
