//! One module per subcommand. Each has a clap `Arguments` struct, whose doc comment is the help text, and
//! `pub fn run(arguments: Arguments) -> CommandResult`.

mod attacks;
mod audit;
mod benchmark;
mod campaign;
mod cluster;
mod compare;
mod completions;
mod demo;
mod experiment;
mod generate;
mod host;
mod import;
mod ledger;
mod merge;
mod node;
mod operator;
mod relay;
mod run;
mod simulate;
mod watchtower;

use operator::*;

use crate::failure::CommandResult;

macro_rules! define_commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        #[allow(clippy::large_enum_variant, reason = "a process has one value")]
        pub enum Command {
            $($variant($module::Arguments),)*
        }

        impl Command {
            pub fn run(self) -> CommandResult {
                match self {
                    $(Self::$variant(arguments) => $module::run(arguments),)*
                }
            }
        }
    };
}

define_commands! {
    // Test networks.
    Demo => demo,
    Run => run,
    Merge => merge,
    Cluster => cluster,
    Experiment => experiment,

    // Scenarios and audits.
    Generate => generate,
    Import => import,
    Audit => audit,
    Compare => compare,
    Benchmark => benchmark,

    // Simulation.
    Simulate => simulate,
    Attacks => attacks,
    Campaign => campaign,

    // Daemons.
    Ledger => ledger,
    Node => node,
    Host => host,
    Relay => relay,
    Watchtower => watchtower,

    // Operator commands.
    Init => init,
    Getinfo => getinfo,
    Rebalance => rebalance,
    Splicein => splicein,
    Spliceout => spliceout,
    Transfer => transfer,
    Listpeers => listpeers,
    Listchannels => listchannels,
    Closedchannels => closedchannels,
    Openchannel => openchannel,
    Closechannel => closechannel,
    Updatechanpolicy => updatechanpolicy,
    Listhtlcs => listhtlcs,
    Describegraph => describegraph,
    Getnodeinfo => getnodeinfo,
    Getchaninfo => getchaninfo,
    Queryroutes => queryroutes,
    Invoice => invoice,
    Decodeinvoice => decodeinvoice,
    Listinvoices => listinvoices,
    Settleinvoice => settleinvoice,
    Cancelinvoice => cancelinvoice,
    Pay => pay,
    Keysend => keysend,
    Paymentstatus => paymentstatus,
    Listpayments => listpayments,
    Listforwards => listforwards,
    Listmovements => listmovements,
    Feereport => feereport,
    Export => export,
    Alerts => alerts,
    Explain => explain,
    Reputation => reputation,
    Limitpeer => limitpeer,
    Events => events,
    Drain => drain,
    Stop => stop,
    Standby => standby,
    Backup => backup,
    Verifybackup => verifybackup,
    Restore => restore,
    Completions => completions,
}
