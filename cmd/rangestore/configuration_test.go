package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func parseArguments(t *testing.T, arguments ...string) (*commandLine, error) {
	target := new(commandLine)
	_, err := newParser(t.Context(), target).Parse(arguments)
	return target, err
}

func getSamplePath(role string) string { return "../../deploy/config/" + role + ".toml" }

func readSample(t *testing.T, role string) string {
	content, err := os.ReadFile(getSamplePath(role))
	require.NoError(t, err)
	return string(content)
}

func writeConfiguration(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestSamplesServeTheirRoleAndAdministrativeCommands(t *testing.T) {
	for _, role := range []string{"metadata", "storage", "gateway"} {
		_, err := parseArguments(t, role, "--config", getSamplePath(role))
		require.NoError(t, err, role)
		parsed, err := parseArguments(t, "status", "--config", getSamplePath(role))
		require.NoError(t, err, role)
		require.Len(t, parsed.Status.Join, 3)
		require.Equal(t, "/etc/rangestore/secret", parsed.Status.SecretFile)
	}
}

func TestEquivalentSpellingsGiveTheSameSettings(t *testing.T) {
	sample := readSample(t, "storage")
	expected, err := parseArguments(t, "storage", "--config", getSamplePath("storage"))
	require.NoError(t, err)
	require.Equal(t, []string{"/srv/disk1/rangestore", "/srv/disk2/rangestore"}, expected.Storage.DataDir)
	require.EqualValues(t, 4<<30, expected.Storage.BufferSize)
	for name, content := range map[string]string{
		"CRLF":            strings.ReplaceAll(sample, "\n", "\r\n"),
		"byte-order mark": "\ufeff" + sample,
		"key spelling":    strings.Replace(sample, "data-dir", "Data_Dir", 1),
		"size with space": strings.Replace(sample, "4GiB", "4 gib", 1),
		"padded size":     strings.Replace(sample, "4GiB", " 4GiB ", 1),
		"padded values":   regexp.MustCompile(`"([^"\n]+)"`).ReplaceAllString(sample, `" $1 "`),
		"list as text":    regexp.MustCompile(`data-dir = .*`).ReplaceAllString(sample, `data-dir = "/srv/disk1/rangestore, /srv/disk2/rangestore"`),
		"size as integer": strings.Replace(sample, `"4GiB"`, "4294967296", 1),
	} {
		actual, err := parseArguments(t, "storage", "--config", writeConfiguration(t, content))
		require.NoError(t, err, name)
		require.Equal(t, expected.Storage, actual.Storage, name)
	}
}

func TestDurationSpellings(t *testing.T) {
	for text, expected := range map[string]time.Duration{"0": 0, "10 s": 10 * time.Second, "720H": 720 * time.Hour, "7d": 168 * time.Hour,
		"1w": 168 * time.Hour, " 1.5d 30m ": 36*time.Hour + 30*time.Minute} {
		parsed, err := parseArguments(t, "settings", "--repair-delay", text)
		require.NoError(t, err, text)
		require.Equal(t, expected, *parsed.Settings.RepairDelay, text)
	}
}

func TestSignificantWhiteSpaceIsKept(t *testing.T) {
	parsed, err := parseArguments(t, "key", "grant", "ID", "--bucket", "acme ", "--prefix", "host 1 ", "--actions", "read, list")
	require.NoError(t, err)
	require.Equal(t, []string{"acme", "host 1 ", "read", "list"},
		append([]string{parsed.Key.Grant.Bucket, parsed.Key.Grant.Prefix}, parsed.Key.Grant.Actions...))

	existing := filepath.Join(t.TempDir(), "disk, one ")
	require.NoError(t, os.Mkdir(existing, 0o700))
	content := regexp.MustCompile(`data-dir = .*`).ReplaceAllString(readSample(t, "storage"), `data-dir = ["`+existing+`"]`)
	parsed, err = parseArguments(t, "storage", "--config", writeConfiguration(t, content))
	require.NoError(t, err)
	require.Equal(t, []string{existing}, parsed.Storage.DataDir)
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	t.Setenv("RANGESTORE_NAME", "from-environment")
	t.Setenv("RANGESTORE_FAILURE_DOMAIN", "from-environment")
	parsed, err := parseArguments(t, "metadata", "--config", getSamplePath("metadata"), "--name", "from-flag")
	require.NoError(t, err)
	require.Equal(t, "from-flag", parsed.Metadata.Name)
	require.Equal(t, "from-environment", parsed.Metadata.FailureDomain)
	require.Equal(t, ":7000", parsed.Metadata.Listen)
}

func TestInvalidFileIsRefusedWithTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		`cache-sise = "1GiB"`:   `"cache-sise" is not a setting of ` + "`rangestore metadata`",
		`s3-listen = ":9000"`:   `"s3-listen" is not a setting`,
		`cache_size = "1GiB"`:   `"cache-size" is set twice`,
		`log-level = "verbose"`: "--log-level",
		`log-level = ""`:        `"log-level" is empty`,
		`log-level: debug`:      "line 1:",
	} {
		_, err := parseArguments(t, "metadata", "--config", writeConfiguration(t, line+"\n"+readSample(t, "metadata")))
		require.ErrorContains(t, err, expected, line)
	}
}

func TestInvalidFlagsAreRefusedWithTheCause(t *testing.T) {
	for arguments, expected := range map[string]string{
		"dev":                                "--dir is required",
		"dev --demo --storage-nodes 1":       "--storage-nodes 1",
		"dev --demo --erasure-code 4":        `"4" is not a code`,
		"dev --demo --erasure-code 6+1":      "does not survive the loss of 2 disks",
		"init --erasure-code 6+1":            "does not survive the loss of 2 disks",
		"settings --erasure-code 6+1":        "does not survive the loss of 2 disks",
		"dev --demo --erasure-code 40+3":     "erasure code is 40+3",
		"dev --demo --min-part-size large":   "--min-part-size",
		"dev --demo --repair-delay 30":       "--repair-delay",
		"dev --demo --range-max-size 1,5GiB": "without a comma",
		"dev --demo --range-max-size 9EiB":   "at most 1 EiB",
		"dev --demo --repair-delay=-1s":      "zero or more",
		"dev --dir a --dir b":                "--dir is given twice",
		"status --joint a:1":                 "unknown flag --joint",
		"status --config missing.toml":       "missing.toml",
		"metadata --name a --listen :1":      "--data-dir",
		"key grant ID --actions read-write":  "--bucket",

		"gateway --name a --s3-listen :1 --stop-delay=-5s":                           "--stop-delay",
		"gateway --name a --s3-listen :1 --buffer-size 512":                          "--buffer-size is 512 bytes",
		"metadata --name a --listen :1 --data-dir a --cache-size 512":                "--cache-size is 512 bytes",
		"storage --name a --listen :1 --s3-listen :2 --data-dir a --buffer-size 512": "--buffer-size is 512 bytes",
		"storage --name a --listen :1 --s3-listen :2 --data-dir a,,b":                "a path is empty",
		"gateway --name a --s3-listen :1 --tls-cert c":                               "--tls-cert and --tls-key must be used together",
	} {
		_, err := parseArguments(t, strings.Fields(arguments)...)
		require.ErrorContains(t, err, expected, arguments)
	}
}

func TestInvalidEnvironmentIsRefusedWithTheVariable(t *testing.T) {
	for variable, value := range map[string]string{"RANGESTORE_BASEPORT": "9000", "RANGESTORE_BASE_PORT": "first"} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, value)
			_, err := parseArguments(t, "dev", "--demo")
			require.ErrorContains(t, err, variable)
		})
	}
}

func TestLaunchScriptVariablesAreNoError(t *testing.T) {
	for _, variable := range []string{"RANGESTORE_BINARY", "RANGESTORE_ENDPOINT", "RANGESTORE_SERVICE_HOST"} {
		t.Setenv(variable, "value")
	}
	_, err := parseArguments(t, "dev", "--demo")
	require.NoError(t, err)
}

func TestEveryCommandThatPrintsAResultTakesJSON(t *testing.T) {
	for _, command := range newParser(t.Context(), new(commandLine)).Model.Leaves(true) {
		var flagNames []string
		for _, flag := range listFlags(command) {
			flagNames = append(flagNames, flag.Name)
		}
		if !isServer(command) {
			require.Contains(t, flagNames, "json", command.Path())
		}
	}
}

func isServer(command *kong.Node) bool {
	return command.Group != nil && command.Group.Key == "Run" && command.Name != "init"
}

func TestVariableNamesFollowFlagNames(t *testing.T) {
	for _, flag := range listFlags(newParser(t.Context(), new(commandLine)).Model.Node) {
		if len(flag.Envs) > 0 && strings.HasPrefix(flag.Envs[0], environmentPrefix) {
			require.Equal(t, "RANGESTORE_"+strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_")), flag.Envs[0])
		}
	}
}
