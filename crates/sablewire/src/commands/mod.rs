//! One module per subcommand. Each has a clap `Arguments` struct, whose doc comment is the help text, and
//! `pub fn run(arguments: Arguments) -> CommandResult`.

mod ledger;
// A node and its operator.
mod alerts;
mod backup;
mod cancelinvoice;
mod closechannel;
mod closedchannels;
mod completions;
mod decodeinvoice;
mod drain;
mod events;
mod explain;
mod export;
mod feereport;
mod getinfo;
mod init;
mod invoice;
mod limitpeer;
mod listchannels;
mod listforwards;
mod listhtlcs;
mod listinvoices;
mod listpayments;
mod listpeers;
mod node;
mod openchannel;
mod pay;
mod paymentstatus;
mod reputation;
mod restore;
mod settleinvoice;
mod sharedlog;
mod stop;
mod updatechanpolicy;
mod verifybackup;

// Simulation.
mod attacks;
mod campaign;
mod simulate;
// Scenarios and audits.
mod audit;
mod benchmark;
mod compare;
mod generate;
mod import;
// Test networks.
mod cluster;
mod demo;
mod experiment;
mod merge;
mod run;

use crate::failure::CommandResult;

macro_rules! define_commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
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
    Sharedlog => sharedlog,

    // Operator commands.
    Init => init,
    Getinfo => getinfo,
    Listpeers => listpeers,
    Listchannels => listchannels,
    Closedchannels => closedchannels,
    Openchannel => openchannel,
    Closechannel => closechannel,
    Updatechanpolicy => updatechanpolicy,
    Listhtlcs => listhtlcs,
    Invoice => invoice,
    Decodeinvoice => decodeinvoice,
    Listinvoices => listinvoices,
    Settleinvoice => settleinvoice,
    Cancelinvoice => cancelinvoice,
    Pay => pay,
    Paymentstatus => paymentstatus,
    Listpayments => listpayments,
    Listforwards => listforwards,
    Feereport => feereport,
    Export => export,
    Alerts => alerts,
    Explain => explain,
    Reputation => reputation,
    Limitpeer => limitpeer,
    Events => events,
    Drain => drain,
    Stop => stop,
    Backup => backup,
    Verifybackup => verifybackup,
    Restore => restore,
    Completions => completions,
}
