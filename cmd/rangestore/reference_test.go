package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

const (
	// generatedMarker separates the written introduction of a reference page from its generated sections.
	generatedMarker = "<!-- Generated from the flags by: go test ./cmd/rangestore -run TestReferencePages -update-reference -->\n"
	// clusterSettingsGroup is the group tag of settingsFlags.
	clusterSettingsGroup = "Cluster settings"
)

var updateReference = flag.Bool("update-reference", false, "rewrite the generated sections of docs/reference")

func TestReferencePagesMatchTheFlags(t *testing.T) {
	t.Parallel()
	commands := newParser(t.Context(), new(commandLine)).Model.Leaves(true)
	for fileName, sections := range map[string]string{"commands.md": formatCommands(commands), "settings.md": formatSettings(commands)} {
		path := filepath.Join("../../docs/reference", fileName)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		introduction, stored, hasMarker := strings.Cut(string(content), generatedMarker)
		require.True(t, hasMarker, "%s lacks the line %q", path, generatedMarker)
		if *updateReference {
			require.NoError(t, os.WriteFile(path, []byte(introduction+generatedMarker+sections), 0o644))
			continue
		}
		require.Equal(t, sections, stored, "%s is stale; repeat this test with -update-reference", path)
	}
}

var nodeRoles = []string{"metadata", "storage", "gateway"}

// formatCommands lists the flags of `status`, which most commands share, only once. It leaves node and cluster settings to formatSettings.
func formatCommands(commands []*kong.Node) string {
	var page strings.Builder
	commonFlags := findCommand(commands, "status").Flags
	page.WriteString("\n## Common flags\n" + formatFlagTable(commonFlags))
	page.WriteString("\n## Overview\n\n| Command | Purpose |\n|---|---|\n")
	for _, command := range commands {
		name := getCommandName(command)
		fmt.Fprintf(&page, "| [`%s`](#%s) | %s |\n", name, strings.ReplaceAll(name, " ", "-"), escapeCell(command.Help))
	}
	for _, command := range commands {
		name := getCommandName(command)
		usage := []string{"rangestore", name}
		for _, argument := range command.Positional {
			usage = append(usage, argument.Summary())
		}
		fmt.Fprintf(&page, "\n## %s\n\n%s\n\n```text\n%s [flags]\n```\n", name, command.Help, strings.Join(usage, " "))
		if slices.Contains(nodeRoles, name) {
			page.WriteString("\nIts flags are the [node settings](settings.md#node-settings).\n")
			continue
		}
		page.WriteString(formatCommandFlags(command, commonFlags))
	}
	return page.String()
}

func formatCommandFlags(command *kong.Node, commonFlags []*kong.Flag) string {
	var ownFlags []*kong.Flag
	var commonNames []string
	for _, commandFlag := range command.Flags {
		if containsFlag(commonFlags, commandFlag) {
			commonNames = append(commonNames, "`--"+commandFlag.Name+"`")
		} else if !isClusterSetting(commandFlag) {
			ownFlags = append(ownFlags, commandFlag)
		}
	}
	var text string
	for _, argument := range command.Positional {
		if argument.Help != "" {
			text += fmt.Sprintf("\n`<%s>`: %s\n", argument.Name, argument.Help)
		}
	}
	text += formatFlagTable(ownFlags)
	if slices.ContainsFunc(command.Flags, isClusterSetting) {
		text += "\nIt takes every [cluster setting](settings.md#cluster-settings) as a flag.\n"
	}
	if len(commonNames) > 0 {
		text += "\n[Common flags](#common-flags): " + strings.Join(commonNames, ", ") + ".\n"
	}
	return text
}

func formatSettings(commands []*kong.Node) string {
	clusterSettings := slices.DeleteFunc(slices.Clone(findCommand(commands, "settings").Flags), func(f *kong.Flag) bool { return !isClusterSetting(f) })
	page := "\n## Cluster settings\n\nA number after a flag is its default.\n" + formatFlagTable(clusterSettings) + "\n## Node settings\n"
	var listed []*kong.Flag
	for _, section := range []struct {
		title string
		roles []string
	}{
		{"All nodes", nodeRoles},
		{"Metadata and storage nodes", []string{"metadata", "storage"}},
		{"Storage nodes and gateways", []string{"storage", "gateway"}},
		{"Metadata nodes and gateways", []string{"metadata", "gateway"}},
		{"Metadata nodes only", []string{"metadata"}},
		{"Storage nodes only", []string{"storage"}},
		{"Gateways only", []string{"gateway"}},
	} {
		flags := slices.DeleteFunc(slices.Clone(findCommand(commands, section.roles[0]).Flags), func(f *kong.Flag) bool {
			return containsFlag(listed, f) ||
				slices.ContainsFunc(section.roles, func(role string) bool { return !containsFlag(findCommand(commands, role).Flags, f) })
		})
		if len(flags) > 0 {
			page += "\n### " + section.title + "\n" + formatFlagTable(flags)
		}
		listed = append(listed, flags...)
	}
	return page
}

// formatFlagTable returns an empty string if no flag is visible.
func formatFlagTable(flags []*kong.Flag) string {
	var rows string
	for _, listedFlag := range flags {
		if !listedFlag.Hidden {
			rows += formatFlagRow(listedFlag)
		}
	}
	if rows == "" {
		return ""
	}
	return "\n| Flag | Meaning |\n|---|---|\n" + rows
}

func formatFlagRow(listedFlag *kong.Flag) string {
	syntax, meaning := "--"+listedFlag.Name, listedFlag.Help
	if !listedFlag.IsBool() {
		syntax += " " + strings.Trim(listedFlag.FormatPlaceHolder(), `"`)
	}
	// Of the required flags in an xor group, a command takes only one.
	if listedFlag.Required && len(listedFlag.Xor) == 0 {
		meaning += " Required."
	}
	if listedFlag.Default != "" {
		meaning += " Default: `" + listedFlag.Default + "`."
	}
	for _, variable := range listedFlag.Envs {
		if !strings.HasPrefix(variable, environmentPrefix) && variable != "-" {
			meaning += " Variable: `" + variable + "`."
		}
	}
	return fmt.Sprintf("| `%s` | %s |\n", escapeCell(syntax), escapeCell(strings.TrimSpace(meaning)))
}

func escapeCell(text string) string { return strings.ReplaceAll(text, "|", `\|`) }

func isClusterSetting(f *kong.Flag) bool {
	return f.Group != nil && f.Group.Key == clusterSettingsGroup
}

// containsFlag compares the documented form, because two commands can give one flag name different meanings.
func containsFlag(flags []*kong.Flag, expected *kong.Flag) bool {
	return slices.ContainsFunc(flags, func(f *kong.Flag) bool { return formatFlagRow(f) == formatFlagRow(expected) })
}

func getCommandName(command *kong.Node) string {
	if command.Parent.Parent == nil {
		return command.Name
	}
	return getCommandName(command.Parent) + " " + command.Name
}

func findCommand(commands []*kong.Node, name string) *kong.Node {
	return commands[slices.IndexFunc(commands, func(command *kong.Node) bool { return getCommandName(command) == name })]
}
