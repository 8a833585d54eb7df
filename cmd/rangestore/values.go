package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

// getValueMappers decides how text from a flag, a variable or the file becomes a value. White space around
// a value is dropped, except in flags with the tag type:"verbatim", such as object keys.
func getValueMappers() []kong.Option {
	return []kong.Option{
		kong.KindMapper(reflect.String, newTextMapper(func(text string) (string, error) { return strings.TrimSpace(text), nil })),
		kong.NamedMapper("verbatim", newTextMapper(func(text string) (string, error) { return text, nil })),
		kong.NamedMapper("path", kong.MapperFunc(decodePaths)),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), newTextMapper(parseDuration)),
		kong.TypeMapper(reflect.TypeFor[slog.Level](), newTextMapper(parseLogLevel)),
	}
}

func newTextMapper[Value any](parse func(string) (Value, error)) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("value", &text); err != nil {
			return err
		}
		value, err := parse(text)
		target.Set(reflect.ValueOf(value).Convert(target.Type()))
		return err
	}
}

// decodePaths sets one path, or appends those of a list.
func decodePaths(ctx *kong.DecodeContext, target reflect.Value) error {
	if target.Kind() != reflect.Slice {
		return newTextMapper(parsePath)(ctx, target)
	}
	return newTextMapper(func(list string) ([]string, error) {
		paths := target.Interface().([]string)
		for _, text := range kong.SplitEscaped(list, ',') {
			path, err := parsePath(text)
			if err != nil {
				return nil, err
			}
			paths = append(paths, path)
		}
		return paths, nil
	})(ctx, target)
}

// statPath is replaced in tests.
var statPath = os.Lstat

// parsePath keeps the white space of a path that exists as written, because it may hold a node's data.
func parsePath(text string) (string, error) {
	trimmed := strings.TrimSpace(text)
	if trimmed == "" {
		return "", errors.New("a path is empty")
	}
	if text != trimmed { // The path may be on a hung disk.
		if _, err := statPath(text); err != nil {
			text = trimmed
		}
	}
	return kong.ExpandPath(text), nil
}

var dayUnitPattern = regexp.MustCompile(`[0-9.]+[dw]`)

// parseDuration accepts what time.ParseDuration does, in any letter case, with spaces, and with days and weeks.
func parseDuration(text string) (time.Duration, error) {
	normalized := dayUnitPattern.ReplaceAllStringFunc(strings.ToLower(strings.Join(strings.Fields(text), "")), func(term string) string {
		count, err := strconv.ParseFloat(term[:len(term)-1], 64)
		if err != nil {
			return term
		}
		return strconv.FormatFloat(count*map[byte]float64{'d': 24, 'w': 7 * 24}[term[len(term)-1]], 'f', -1, 64) + "h"
	})
	duration, err := time.ParseDuration(normalized)
	if err != nil || duration < 0 {
		return 0, fmt.Errorf("%q is not a duration of zero or more, such as 30s, 12h or 7d", text)
	}
	return duration, nil
}

func parseLogLevel(text string) (level slog.Level, err error) {
	if level.UnmarshalText([]byte(strings.Replace(strings.ToLower(strings.TrimSpace(text)), "warning", "warn", 1))) != nil {
		return 0, fmt.Errorf("%q is not debug, info, warn or error", text)
	}
	return level, nil
}
