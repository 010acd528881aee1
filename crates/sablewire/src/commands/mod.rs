//! One module per subcommand. Each has a clap `Arguments` struct, whose doc comment is the help text, and
//! `pub fn run(arguments: Arguments) -> CommandResult`.

mod ledger;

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

    // Scenarios and audits.

    // Simulation.

    // Daemons.
    Ledger => ledger,

    // Operator commands.
}
