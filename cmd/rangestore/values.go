package main

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/rangestore/rangestore/internal/s3api"
)

// errEmptyValue refuses what an unset shell variable gives. An omitted flag often selects more, such as a whole bucket.
var errEmptyValue = errors.New("the value is empty; give one, or omit the setting")

// getValueMappers decides how text from a flag, a variable or the file becomes a value. White space around
// a value is dropped, except in flags with the tag type:"verbatim", such as object keys.
func getValueMappers() []kong.Option {
	return []kong.Option{
		kong.KindMapper(reflect.String, newTextMapper(parseText)),
		kong.KindMapper(reflect.Int, newTextMapper(parseCount(strconv.IntSize-1))),
		kong.KindMapper(reflect.Uint, newTextMapper(parseCount(strconv.IntSize-1))),
		kong.KindMapper(reflect.Uint32, newTextMapper(parseCount(32))),
		kong.KindMapper(reflect.Uint64, newTextMapper(parseCount(64))),
		kong.NamedMapper("verbatim", newTextMapper(parseVerbatimText)),
		kong.NamedMapper("path", newElementMapper(parsePath)),
		kong.NamedMapper("optional-path", newTextMapper(parseOptionalPath)),
		kong.NamedMapper("domain", newElementMapper(s3api.ParseDomain)),
		kong.NamedMapper("region", newTextMapper(parseRegion)),
		kong.TypeMapper(reflect.TypeFor[[]string](), newElementMapper(parseText)),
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
		if target.Kind() == reflect.Pointer {
			target.Set(reflect.New(target.Type().Elem()))
		}
		target = reflect.Indirect(target)
		target.Set(reflect.ValueOf(value).Convert(target.Type()))
		return err
	}
}

// newElementMapper sets one value, or appends those of a list.
func newElementMapper(parse func(string) (string, error)) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		if target.Kind() != reflect.Slice {
			return newTextMapper(parse)(ctx, target)
		}
		return newTextMapper(func(list string) ([]string, error) {
			if list == "" {
				return nil, errEmptyValue
			}
			elements := target.Interface().([]string)
			for _, text := range kong.SplitEscaped(list, ',') {
				element, err := parse(text)
				if err != nil {
					return nil, err
				}
				elements = append(elements, element)
			}
			return elements, nil
		})(ctx, target)
	}
}

func parseVerbatimText(text string) (string, error) {
	if text == "" {
		return "", errEmptyValue
	}
	return text, nil
}

func parseText(text string) (string, error) { return parseVerbatimText(strings.TrimSpace(text)) }

// parseCount returns a parser of decimal numbers. The flag library would read 010 as octal.
func parseCount(bitCount int) func(string) (uint64, error) {
	return func(text string) (uint64, error) {
		count, err := strconv.ParseUint(strings.TrimSpace(text), 10, bitCount)
		if err != nil {
			return 0, fmt.Errorf("%q is not a whole number from 0 to %d", text, uint64(math.MaxUint64)>>(64-bitCount))
		}
		return count, nil
	}
}

var regionPattern = regexp.MustCompile(`^[A-Za-z0-9._-]+$`)

func parseRegion(text string) (string, error) {
	region := strings.TrimSpace(text)
	if !regionPattern.MatchString(region) {
		return "", fmt.Errorf("%q is not one region name of letters, digits, dots and hyphens, such as us-east-1", text)
	}
	return region, nil
}

// statPath is replaced in tests.
var statPath = os.Lstat

// shellSyntaxPattern matches a path up to the end of its last element that looks like a wildcard, a variable, a home
// directory that was not expanded, or the end of one path in a list.
var shellSyntaxPattern = regexp.MustCompile(`^(.*[*?[{$][^/]*|~[^/]+|~$|.*[\s,:;]/)`)

// parsePath takes white space and shell syntax literally only in a path that exists as written, because that may hold a
// node's data. It reads no ordinary path, which may be on a hung disk.
func parsePath(text string) (string, error) {
	trimmed := strings.TrimSpace(text)
	if trimmed == "" {
		return "", errors.New("a path is empty")
	}
	if text != trimmed {
		if _, err := statPath(text); err != nil {
			text = trimmed
		}
	}
	if match := shellSyntaxPattern.FindString(text); match != "" {
		if _, err := statPath(kong.ExpandPath(match)); err != nil {
			return "", fmt.Errorf("%q looks like a pattern, a variable or a list, and is not expanded; "+
				"write out each path, or create %q if that is its name", text, match)
		}
	}
	return kong.ExpandPath(text), nil
}

// parseOptionalPath is for a flag whose empty value turns a feature off.
func parseOptionalPath(text string) (string, error) {
	if strings.TrimSpace(text) == "" {
		return "", nil
	}
	return parsePath(text)
}

var (
	durationPattern = regexp.MustCompile(`^\s*(0\s*|([0-9.]+\s*\pL+\s*)+)$`)
	monthPattern    = regexp.MustCompile(`[0-9.\s]M([^sS]|$)`)
	dayUnitPattern  = regexp.MustCompile(`[0-9.]+[dw]`)
)

// parseDuration accepts what time.ParseDuration does, in any letter case, with spaces around units, and with days and weeks.
func parseDuration(text string) (time.Duration, error) {
	if monthPattern.MatchString(text) {
		return 0, fmt.Errorf("%q is ambiguous, because M can mean months; write m for minutes, or days such as 30d", text)
	}
	normalized := dayUnitPattern.ReplaceAllStringFunc(strings.ToLower(strings.Join(strings.Fields(text), "")), func(term string) string {
		count, err := strconv.ParseFloat(term[:len(term)-1], 64)
		if err != nil {
			return term
		}
		return strconv.FormatFloat(count*map[byte]float64{'d': 24, 'w': 7 * 24}[term[len(term)-1]], 'f', -1, 64) + "h"
	})
	duration, err := time.ParseDuration(normalized)
	if err != nil || !durationPattern.MatchString(text) {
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
