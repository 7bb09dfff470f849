//! A relay's one configuration, from three sources.
//!
//! Its flags are the only list of settings. `--http-port 80` is also `PANORELAY_HTTP_PORT=80` in
//! the environment, and `http-port = 80` in the file. A flag outranks the environment, and that
//! outranks the file.

use std::collections::BTreeMap;
use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use panorelay_node::local::VARIABLE_PREFIX;
use panorelay_node::typed_file;
use toml::{Spanned, Value};

/// Gives each flag of `relay` and `catalog` its environment variable.
pub fn with_variables(program: Command) -> Command {
    let name = |long: &str| format!("{VARIABLE_PREFIX}{}", long.to_uppercase().replace('-', "_"));
    let add = |command: Command| {
        command.mut_args(|flag| match flag.get_long().map(name) {
            Some(variable) => flag.env(variable).hide_env(true),
            None => flag,
        })
    };
    program.mut_subcommand("relay", add).mut_subcommand("catalog", add)
}

/// The process's arguments and, if they name a relay's file, the flags that it stands for.
pub fn arguments(program: &Command) -> anyhow::Result<Vec<OsString>> {
    let mut arguments: Vec<_> = env::args_os().collect();
    // Errors in the arguments are ignored here, and reported by the full parse that follows.
    let given = program.clone().ignore_errors(true).try_get_matches_from(&arguments);
    let subcommand = given.as_ref().ok().and_then(ArgMatches::subcommand);
    let Some((name @ ("relay" | "catalog"), given)) = subcommand else { return Ok(arguments) };
    check_variables(program)?;
    if let Some(path) = given.get_one::<PathBuf>("config") {
        let [relay, command] =
            ["relay", name].map(|name| program.find_subcommand(name).expect("it exists"));
        let flags = read(path, relay, command, given);
        arguments.extend(flags.with_context(|| path.display().to_string())?);
    }
    Ok(arguments)
}

/// A misspelt variable would otherwise be a setting that silently has no effect.
fn check_variables(program: &Command) -> anyhow::Result<()> {
    let flags = program.get_subcommands().flat_map(Command::get_arguments);
    // That one is no flag, and is for the programs on this machine that decode.
    let known: Vec<_> =
        flags.filter_map(Arg::get_env).chain(["PANORELAY_HWACCEL".as_ref()]).collect();
    for (name, _) in env::vars_os() {
        if name.to_string_lossy().starts_with(VARIABLE_PREFIX) && !known.contains(&&*name) {
            bail!("{} is not a setting (see --help)", name.display());
        }
    }
    Ok(())
}

/// Those settings in a `relay`'s file that `command` has too, and that were not `given` otherwise.
fn read(
    path: &Path,
    relay: &Command,
    command: &Command,
    given: &ArgMatches,
) -> anyhow::Result<Vec<OsString>> {
    let text = typed_file::read(path)?;
    let line =
        |at: usize| format!("line {}", text.get(..at).unwrap_or_default().split('\n').count());
    let table: BTreeMap<Spanned<String>, Value> = toml::from_str(&text).map_err(|error| {
        // The TOML parser's own message would quote the line, which is a secret if this is the
        // wrong file.
        anyhow::anyhow!("{}: {}", line(error.span().unwrap_or_default().start), error.message())
    })?;
    let mut flags = Vec::new();
    for (key, value) in table {
        let flag = flag_for(key.get_ref(), value, relay, command, given);
        flags.extend(flag.with_context(|| line(key.span().start))?.map(OsString::from));
    }
    Ok(flags)
}

/// The flag that a setting stands for. None if it is outranked, or turns nothing on.
fn flag_for(
    key: &str,
    value: Value,
    relay: &Command,
    command: &Command,
    given: &ArgMatches,
) -> anyhow::Result<Option<String>> {
    let flag = relay.get_arguments().find(|flag| flag.get_long() == Some(key));
    let Some(flag) = flag.filter(|flag| flag.get_id() != "config") else {
        bail!("{key:?} is not a setting: they are named as the flags are (see --help)");
    };
    if command.get_arguments().all(|own| own.get_id() != flag.get_id()) {
        return Ok(None);
    }
    let source = given.value_source(flag.get_id().as_str());
    if source.is_some_and(|source| source != ValueSource::DefaultValue) {
        return Ok(None);
    }
    let argument = match value {
        _ if flag.get_action().takes_values() => format!("--{key}={}", text_of(value)),
        Value::Boolean(is_on) => return Ok(is_on.then(|| format!("--{key}"))),
        _ => bail!("{key:?} must be true or false, without quotes"),
    };
    // The full parse would find a bad value too, but could not say where it came from.
    if let Err(error) = relay.clone().try_get_matches_from(["relay", &argument])
        && matches!(error.kind(), ErrorKind::InvalidValue | ErrorKind::ValueValidation)
        && let Some(why) = error.to_string().lines().find(|it| it.contains(&format!("--{key} ")))
    {
        bail!("{}", why.trim_start_matches("error: "));
    }
    Ok(Some(argument))
}

fn text_of(value: Value) -> String {
    match value {
        Value::String(text) => text,
        Value::Array(items) => items.into_iter().map(text_of).collect::<Vec<_>>().join(","),
        other => other.to_string(),
    }
}
