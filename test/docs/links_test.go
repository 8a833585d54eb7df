package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	schemePattern      = regexp.MustCompile(`^[a-z]+:`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func TestRelativeLinksResolve(t *testing.T) {
	t.Parallel()
	repository := os.DirFS("../..")
	pages := []string{"README.md", "CHANGELOG.md", "CONTRIBUTING.md"}
	require.NoError(t, fs.WalkDir(repository, "docs", func(name string, _ fs.DirEntry, err error) error {
		if path.Ext(name) == ".md" {
			pages = append(pages, name)
		}
		return err
	}))
	require.Contains(t, pages, "docs/known-issues.md")
	require.Empty(t, findBrokenLinks(t, repository, pages...))
}

func TestMissingFilesAndAnchorsAreReported(t *testing.T) {
	t.Parallel()
	repository := fstest.MapFS{
		"a/page.md": {Data: []byte("# Title\n[](#title) [](../b.md#p1-disks_full) [](../b.md#limits-1) [](https://example.com/x) `[](code.md)`\n" +
			"[](b.md) [](#other) [](../b.md#comment)\n")},
		"b.md": {Data: []byte("## P1. `disks_full`\n## Limits\n## Limits\n```sh\n# comment\n```\n")},
	}
	require.Equal(t, []string{"a/page.md: b.md", "a/page.md: #other", "a/page.md: ../b.md#comment"}, findBrokenLinks(t, repository, "a/page.md"))
}

func findBrokenLinks(t *testing.T, repository fs.FS, pages ...string) []string {
	var brokenLinks []string
	for _, page := range pages {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(readProse(t, repository, page), ""), -1) {
			link := match[1]
			if schemePattern.MatchString(link) {
				continue
			}
			relativePath, anchor, _ := strings.Cut(link, "#")
			target := page
			if relativePath != "" {
				target = path.Join(path.Dir(page), relativePath)
			}
			_, err := fs.Stat(repository, target)
			if err != nil || anchor != "" && path.Ext(target) == ".md" && !slices.Contains(listAnchors(readProse(t, repository, target)), anchor) {
				brokenLinks = append(brokenLinks, page+": "+link)
			}
		}
	}
	return brokenLinks
}

// readProse returns a page without its code blocks.
func readProse(t *testing.T, repository fs.FS, page string) string {
	content, err := fs.ReadFile(repository, page)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

// listAnchors derives anchors from headings as GitHub does: lower case, without punctuation, and numbered if repeated.
func listAnchors(prose string) []string {
	var anchors []string
	counts := map[string]int{}
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		title := strings.ToLower(strings.TrimSpace(linkPattern.ReplaceAllString(match[1], "")))
		anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(title, ""), " ", "-")
		if counts[anchor]++; counts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, counts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}
