package operator

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

const desktopWidth, phoneWidth, windowHeight = 1300, 390, 900

var screenshotDirectory = flag.String("screenshot-directory", "", "directory for screenshots of the console")

func startBrowser(t *testing.T) context.Context {
	path := devtest.FindProgram(t, "chromium")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(desktopWidth, windowHeight),
		chromedp.WSURLReadTimeout(testTimeout), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	for _, name := range []string{"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync"} {
		options = append(options, chromedp.Flag(name, true))
	}
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	page, closePage := chromedp.NewContext(allocator)
	t.Cleanup(closePage)
	return page
}

// consolePage is a browser tab with the console of storage-0.
type consolePage struct {
	t   *testing.T
	tab context.Context
}

func openConsole(t *testing.T, cluster *devtest.Cluster) consolePage {
	page := consolePage{t, startBrowser(t)}
	url := strings.Replace(cluster.GetNode("storage-0").AdminURL, "//", "//operator:"+cluster.Admin.Credentials.GetAdminToken()+"@", 1)
	page.runActions(chromedp.EmulateViewport(desktopWidth, windowHeight), chromedp.Navigate(url))
	page.waitForText("#health", "^Healthy")
	return page
}

func (p consolePage) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.tab, actions...))
}

func (p consolePage) evaluateScript(script string) string {
	p.t.Helper()
	result, err := chromedp.Run(p.tab, chromedp.Evaluate[string]("String("+script+")"))
	require.NoError(p.t, err)
	return result
}

// getText separates table cells by a tab, and rows and paragraphs by a line feed.
func (p consolePage) getText(selector string) string {
	p.t.Helper()
	return p.evaluateScript(fmt.Sprintf("document.querySelector(%q)?.innerText", selector))
}

func (p consolePage) waitForText(selector, pattern string) {
	p.t.Helper()
	for deadline, expected := time.Now().Add(testTimeout), regexp.MustCompile(pattern); ; time.Sleep(pollInterval) {
		actual := p.getText(selector)
		if expected.MatchString(actual) {
			return
		}
		require.True(p.t, time.Now().Before(deadline), "timeout: %s does not match %s:\n%s", selector, pattern, actual)
	}
}

// waitForRefresh returns once the page has rendered another overview.
func (p consolePage) waitForRefresh() {
	summary := p.getText("#summary")
	waitUntil(p.t, "the page is refreshed", func() bool { return p.getText("#summary") != summary })
}

// checkLayout requires that the page fits a phone and a desktop, and saves screenshots of both color schemes.
func (p consolePage) checkLayout(name string) {
	p.t.Helper()
	for _, width := range []int64{phoneWidth, desktopWidth} {
		p.runActions(chromedp.EmulateViewport(width, windowHeight))
		require.Equal(p.t, "0", p.evaluateScript("document.documentElement.scrollWidth - document.documentElement.clientWidth"), "width %d", width)
		if *screenshotDirectory == "" {
			continue
		}
		for _, scheme := range []string{"dark", "light"} {
			features := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}
			_, err := chromedp.Call(p.tab, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: features})
			require.NoError(p.t, err)
			image, err := chromedp.Run(p.tab, chromedp.FullScreenshot(100))
			require.NoError(p.t, err)
			require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d-%s.png", name, width, scheme)), image, 0o600))
		}
	}
}
