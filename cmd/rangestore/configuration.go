package main

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"
)

const (
	environmentPrefix = "RANGESTORE"
	maxTypoDistance   = 2
)

// configurationFile is the path of a file that supplies the flags that were not given otherwise.
type configurationFile string

// BeforeResolve loads the file. A key must be a flag of some command, so that a node's file also
// serves the administrative commands; a node refuses the keys of other roles.
func (configurationFile) BeforeResolve(parsed *kong.Context, trace *kong.Path) error {
	path, scope := string(parsed.FlagValue(trace.Flag).(configurationFile)), parsed.Model.Node
	if isNodeCommand(parsed) {
		scope = parsed.Selected()
	}
	values, err := readConfiguration(path, scope)
	if err != nil {
		return fmt.Errorf("--config %s: %w", path, err)
	}
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if slices.ContainsFunc(flag.Envs, func(variable string) bool { return os.Getenv(variable) != "" }) {
			return nil, nil
		}
		return convertSetting(values[flag.Name], flag)
	}))
	return nil
}

// readConfiguration returns the values in the file by flag name. Each must be a flag under scope.
func readConfiguration(path string, scope *kong.Node) (map[string]any, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var stored map[string]any
	if err := toml.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &stored); err != nil {
		if syntaxErr, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := syntaxErr.Position()
			err = fmt.Errorf("line %d: %w (expected TOML in UTF-8)", line, err)
		}
		return nil, err
	}
	values, flags := map[string]any{}, listFlags(scope)
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		name := strings.ReplaceAll(strings.ToLower(key), "_", "-")
		if _, isRepeated := values[name]; isRepeated {
			return nil, fmt.Errorf("%q is set twice", name)
		}
		if !slices.ContainsFunc(flags, func(flag *kong.Flag) bool { return flag.Name == name }) {
			return nil, fmt.Errorf("%q is not a setting of `%s`", key, scope.FullPath())
		}
		if stored[key] == "" {
			return nil, fmt.Errorf("%q is empty", key)
		}
		values[name] = stored[key]
	}
	return values, nil
}

// convertSetting returns a value of the file in the form that it has on the command line, or nil if the flag is not set.
func convertSetting(value any, flag *kong.Flag) (any, error) {
	if _, isTable := value.(map[string]any); value == nil || isTable && flag.IsMap() {
		return value, nil
	}
	array, isArray := value.([]any)
	if !isArray {
		return formatScalar(value)
	}
	elements := make([]string, len(array))
	for index, element := range array {
		var err error
		if elements[index], err = formatScalar(element); err != nil {
			return nil, err
		}
	}
	switch {
	case flag.IsCumulative() && len(elements) == 0:
		return nil, nil
	case flag.IsMap():
		return kong.JoinEscaped(elements, flag.Tag.MapSep), nil
	case flag.IsSlice():
		return kong.JoinEscaped(elements, flag.Tag.Sep), nil
	case len(elements) == 1:
		return elements[0], nil
	default:
		return nil, fmt.Errorf("the setting takes one value, and the file has an array of %d", len(elements))
	}
}

// formatScalar refuses a fraction, because its text is lost: the racks 1.1 and 1.10 would become one.
func formatScalar(value any) (string, error) {
	switch value := value.(type) {
	case string, bool, int64:
		return fmt.Sprint(value), nil
	case encoding.TextMarshaler:
		text, err := value.MarshalText()
		return string(text), err
	default:
		return "", fmt.Errorf("the file has %v, expected text in quotes, a whole number, a date, true or false", value)
	}
}

// BeforeResolve refuses the settings that would otherwise be ignored without a message.
func (*commandLine) BeforeResolve(parsed *kong.Context) error {
	givenFlags := map[*kong.Flag]bool{}
	for _, trace := range parsed.Path {
		if flag := trace.Flag; flag != nil && !flag.IsCumulative() && givenFlags[flag] {
			return fmt.Errorf("--%s is given twice", flag.Name)
		}
		givenFlags[trace.Flag] = true
	}
	return checkEnvironment(parsed)
}

// checkEnvironment refuses a misspelled variable. It only reports any other unknown one, because launch
// scripts and Kubernetes services put their own variables under the same prefix.
func checkEnvironment(parsed *kong.Context) error {
	var knownVariables []string
	for _, flag := range listFlags(parsed.Model.Node) {
		knownVariables = append(knownVariables, flag.Envs...)
	}
	for _, assignment := range os.Environ() {
		variable, _, _ := strings.Cut(assignment, "=")
		if !strings.HasPrefix(variable, environmentPrefix+"_") || slices.Contains(knownVariables, variable) {
			continue
		}
		for _, flag := range parsed.Flags() {
			for _, known := range flag.Envs {
				if levenshtein.ComputeDistance(strings.ToUpper(variable), known) <= min(maxTypoDistance, len(flag.Name)/4) {
					return fmt.Errorf("environment variable %s is not a setting; the nearest is %s", variable, known)
				}
			}
		}
		fmt.Fprintf(parsed.Stderr, "rangestore: environment variable %s is not a setting, and has no effect\n", variable)
	}
	return nil
}

func isNodeCommand(parsed *kong.Context) bool {
	return slices.Contains([]string{"metadata", "storage", "gateway"}, parsed.Command())
}

func listFlags(scope *kong.Node) (flags []*kong.Flag) {
	_ = kong.Visit(scope, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok {
			flags = append(flags, flag)
		}
		return next(nil)
	})
	return flags
}
