//! The `pagelayer` command.

mod bundle;
mod commands;
mod context;
mod file_patterns;
mod gateway_connection;
mod monitoring;
mod observation;
mod output;
mod pin_report;
mod problems;
mod reader_versions;
mod retry;
mod roles;
mod statement_report;
mod status_report;
mod transfer;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

use crate::context::CommandContext;

/// Lets many DuckDB processes query one database file while a gateway writes to it.
#[derive(Parser)]
#[command(name = "pagelayer", version)]
struct Arguments {
    #[command(flatten)]
    global: GlobalOptions,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Configuration file, as written by `init` or `up`.
    #[arg(long, global = true, env = "PAGELAYER_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Database to use [default: the one in the configuration].
    #[arg(long, global = true, value_name = "NAME")]
    database: Option<String>,
    /// Print reports and logs as JSON.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run a local cluster in the foreground.
    Up(commands::up::Options),
    /// Write a new cluster's configuration, tokens and certificates.
    Init(commands::init::Options),
    /// Issue a certificate for more hosts from the authority that `init` generated.
    Certificate(commands::init::CertificateOptions),
    #[command(flatten)]
    Role(roles::RoleCommand),
    #[command(flatten)]
    Client(commands::ClientCommand),
    #[command(name = pagelayer_mount::SUPERVISOR_SUBCOMMAND, hide = true)]
    MountSupervisor(pagelayer_mount::SupervisorOptions),
    #[command(name = pagelayer_mount::PRELOADER_SUBCOMMAND, hide = true)]
    MountPreloader,
    /// Print a shell completion script.
    Completions {
        /// The shell to print it for.
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    pagelayer_core::panics::install_abort_hook();
    let Arguments { global, command } = Arguments::parse();
    if matches!(
        command,
        Command::Role(roles::RoleCommand::Mount { .. }) | Command::Client(_)
    ) {
        pagelayer_core::allocator::configure_allocator();
    } else if matches!(
        command,
        Command::Role(roles::RoleCommand::Gateway(_) | roles::RoleCommand::Storage(_))
    ) {
        pagelayer_core::allocator::limit_arena_count();
    }
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if matches!(command, Command::Role(roles::RoleCommand::Metadata(_))) {
        builder.worker_threads(pagelayer_metadata::WORKER_THREAD_COUNT);
    }
    let runtime = (builder.enable_all().build()).expect("the process can start threads");
    let result = runtime.block_on(run(global, command));
    // A blocking task, such as a read of standard input, must not delay the exit.
    runtime.shutdown_background();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            match error.is::<pagelayer_storage::NotMemberError>() {
                true => ExitCode::from(pagelayer_storage::NotMemberError::EXIT_STATUS),
                false => ExitCode::FAILURE,
            }
        }
    }
}

async fn run(global: GlobalOptions, command: Command) -> anyhow::Result<()> {
    output::initialize_logging(
        if matches!(command, Command::Role(_)) {
            "info,openraft=error,fuser=warn"
        } else {
            "error"
        },
        global.json,
    );
    match command {
        Command::Up(options) => commands::up::run(&global, options).await,
        Command::Init(options) => commands::init::run(&global, &options),
        Command::Certificate(options) => commands::init::issue_certificate(&options),
        Command::Role(command) => roles::run(&global, command).await,
        Command::Client(command) => {
            commands::run(&CommandContext::connect(&global)?, command).await
        }
        Command::MountSupervisor(options) => pagelayer_mount::run_supervisor(&options),
        Command::MountPreloader => pagelayer_mount::run_preloader(),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "pagelayer", &mut script);
            output::print_line(&String::from_utf8(script)?)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_and_argument_has_a_help_text() {
        let mut commands = vec![Arguments::command()];
        while let Some(command) = commands.pop() {
            let name = command.get_name();
            assert!(command.get_about().is_some(), "{name}");
            for argument in command.get_arguments() {
                assert!(
                    argument.get_help().is_some(),
                    "{name} {}",
                    argument.get_id()
                );
            }
            let subcommands = command.get_subcommands();
            commands.extend(
                subcommands
                    .filter(|command| !command.is_hide_set())
                    .cloned(),
            );
        }
    }
}
