package io.spotline.cli.command;

import picocli.CommandLine.Command;

@Command(
        name = "credentials",
        description = "Manages the credentials of a cluster.",
        subcommands = CredentialsCreateCommand.class)
final class CredentialsCommand {}
