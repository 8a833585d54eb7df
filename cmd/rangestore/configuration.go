package main

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"
)

const environmentPrefix = "RANGESTORE"

// configurationFile is the path of a file that supplies the flags that were not given otherwise.
type configurationFile string

// BeforeResolve loads the file. A key must be a flag of some command, so that a node's file also
// serves the administrative commands; a node refuses the keys of other roles.
func (configurationFile) BeforeResolve(parsed *kong.Context, trace *kong.Path) error {
	path := string(parsed.FlagValue(trace.Flag).(configurationFile))
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var stored map[string]any
	if err := toml.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &stored); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	values, knownNames := map[string]any{}, listSettingNames(parsed)
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		name := strings.ReplaceAll(strings.ToLower(key), "_", "-")
		if _, isRepeated := values[name]; isRepeated {
			return fmt.Errorf("%s sets %q twice", path, name)
		}
		if !knownNames[name] {
			return fmt.Errorf("%s: %q is not a setting of `rangestore %s`", path, key, parsed.Command())
		}
		switch value := stored[key].(type) {
		case []any, map[string]any:
			values[name] = value
		default:
			values[name] = fmt.Sprint(value)
		}
	}
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if slices.ContainsFunc(flag.Envs, func(variable string) bool { return os.Getenv(variable) != "" }) {
			return nil, nil
		}
		return values[flag.Name], nil
	}))
	return nil
}

func listSettingNames(parsed *kong.Context) map[string]bool {
	names := map[string]bool{}
	root := parsed.Model.Node
	if selected := parsed.Selected(); selected != nil && slices.Contains([]string{"metadata", "storage", "gateway"}, selected.Name) {
		root = selected
	}
	_ = kong.Visit(root, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok {
			names[flag.Name] = true
		}
		return next(nil)
	})
	return names
}
