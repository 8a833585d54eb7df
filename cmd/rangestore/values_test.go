package main

import (
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

var gatewayArguments = []string{"gateway", "--name", "a", "--s3-listen", ":1"}

// An unset shell variable gives an empty value. The test covers every flag and argument, also later ones.
func TestEmptyValuesAreRefused(t *testing.T) {
	checkedCount := 0
	err := kong.Visit(newParser(t.Context(), new(commandLine)).Model.Node, func(node kong.Visitable, next kong.Next) error {
		if value, isValue := node.(*kong.Value); isValue && value.Tag.Type != "optional-path" && !value.IsMap() {
			scanner := kong.ScanFromTokens(kong.Token{Type: kong.FlagValueToken, Value: ""})
			require.Error(t, value.Parse(scanner, reflect.New(value.Target.Type()).Elem()), value.Name)
			checkedCount++
		}
		return next(nil)
	})
	require.NoError(t, err)
	require.Greater(t, checkedCount, 100)

	grant := []string{"key", "grant", "ID", "--bucket", "acme", "--actions", "read"}
	_, err = parseArguments(t, append(grant, "--prefix", "")...)
	require.ErrorContains(t, err, "--prefix: the value is empty")
	t.Setenv("RANGESTORE_PREFIX", "")
	_, err = parseArguments(t, grant...)
	require.ErrorContains(t, err, "RANGESTORE_PREFIX")
}

func TestAmbiguousDurationsAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"6M": "months", "1 M": "months", "1M2d": "months", "1 2h": "not a duration", "1h 30": "not a duration",
		"1 .5h": "not a duration", "1m s": "not a duration", "1y": "not a duration", "1,5h": "not a duration",
	} {
		_, err := parseArguments(t, "settings", "--scrub-interval", text)
		require.ErrorContains(t, err, "--scrub-interval", text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestNumbersAreDecimal(t *testing.T) {
	parsed, err := parseArguments(t, "dev", "--demo", "--storage-nodes", "010", "--base-port", " 09000", "--replica-count", "05")
	require.NoError(t, err)
	require.Equal(t, []int{10, 9000, 5}, []int{parsed.Dev.StorageNodes, parsed.Dev.BasePort, int(*parsed.Dev.ReplicaCount)})
	_, err = parseArguments(t, "settings", "--replica-count", "4294967299")
	require.ErrorContains(t, err, "from 0 to 4294967295")
}

func TestDomainIsNormalizedOrRefused(t *testing.T) {
	for _, text := range []string{"s3.test", "*.s3.test", ".S3.Test.", "s3.test:9000", "https://s3.test/", "http://*.s3.test:80"} {
		parsed, err := parseArguments(t, append(gatewayArguments, "--domain", text)...)
		require.NoError(t, err, text)
		require.Equal(t, []string{"s3.test"}, parsed.Gateway.Domain, text)
	}
	for _, text := range []string{"*", "s3.*.test", "s3.test/acme", "a.test b.test", "{bucket}.s3.test", "s3..test", "bücher.test"} {
		_, err := parseArguments(t, append(gatewayArguments, "--domain", text)...)
		require.ErrorContains(t, err, "--domain: "+strconv.Quote(text), text)
	}
}

func TestShellSyntaxInAPathIsLiteralOnlyIfThePathExists(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"disk{1...4}", "disk*", "disk[12]", "$HOME", "a,", "b ", "c:"} {
		path := filepath.Join(directory, name, "data")
		_, err := parsePath(path)
		require.ErrorContains(t, err, "is not expanded", name)
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		parsed, err := parsePath(path)
		require.NoError(t, err, name)
		require.Equal(t, path, parsed)
	}
	_, err := parsePath("~backup/disk")
	require.ErrorContains(t, err, "is not expanded")
	parsed, err := parsePath("~/my disk")
	require.NoError(t, err)
	require.Equal(t, kong.ExpandPath("~/my disk"), parsed)
}

func TestFileValueMustHaveTheShapeOfItsSetting(t *testing.T) {
	parseFile := func(lines ...string) (*commandLine, error) {
		return parseArguments(t, "metadata", "--name", "a", "--listen", ":1", "--config", writeConfiguration(t, strings.Join(lines, "\n")))
	}
	parsed, err := parseFile(`data-dir = ["/a,b"]`, `join = []`, `address-map = ["a:1=b:1", "c:1=d:1"]`)
	require.NoError(t, err)
	require.Equal(t, "/a,b", parsed.Metadata.DataDir)
	require.Empty(t, parsed.Metadata.Join)
	require.Equal(t, map[string]string{"a:1": "b:1", "c:1": "d:1"}, parsed.Metadata.AddressMap)

	_, err = parseFile(`data-dir = ["/a", "/b"]`)
	require.ErrorContains(t, err, "--data-dir: the setting takes one value")
	for _, line := range []string{`failure-domain = 1.10`, `failure-domain = {rack = "a"}`, `join = [["a:1"]]`} {
		_, err = parseFile(`data-dir = "/a"`, line)
		require.ErrorContains(t, err, "--"+strings.Fields(line)[0]+": the file has", line)
	}
}

func TestListInOneValueIsRefused(t *testing.T) {
	_, err := parseArguments(t, "settings", "--region", "eu-1,eu-2")
	require.ErrorContains(t, err, "not one region name")
	parsed, err := parseArguments(t, "status", "--join", "a:1", "--secret-file", "secret", "--address-map", "a:1=b:1,c:1=d:1")
	require.NoError(t, err)
	_, err = parsed.Status.readSecret()
	require.ErrorContains(t, err, `--address-map: "b:1,c:1=d:1"`)
}
