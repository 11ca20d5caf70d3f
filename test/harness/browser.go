package harness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/torvik/tombline/client"
)

// Browser is a headless Chromium, driven through the WebDriver protocol.
type Browser struct {
	t                 testing.TB
	driver            *client.Client
	sessionPath       string
	downloadDirectory string
}

// StartBrowser skips the test unless chromium and chromedriver are on PATH.
func StartBrowser(t testing.TB) *Browser {
	t.Helper()
	browserPath, browserError := exec.LookPath("chromium")
	driverPath, driverError := exec.LookPath("chromedriver")
	if err := errors.Join(browserError, driverError); err != nil {
		t.Skip(err)
	}
	port, directory := ReservePorts(t, 1), t.TempDir()
	process := startProcess(t, []string{driverPath, fmt.Sprint("--port=", port)}, filepath.Join(directory, "driver.log"), syscall.SIGKILL)
	t.Cleanup(func() { stopProcess(t, process, syscall.SIGTERM) })
	driver, err := client.New(client.Config{URL: fmt.Sprint("http://127.0.0.1:", port)})
	if err != nil {
		t.Fatal(err)
	}
	b := &Browser{t: t, driver: driver, downloadDirectory: directory}
	WaitUntil(t, "chromedriver listens", func() error { return b.callDriver(http.MethodGet, "/status", nil, nil) })

	// With a pipe, Chromium opens no debugging port and exits when the driver does.
	arguments := []string{"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--remote-debugging-pipe", "--window-size=1280,1000"}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium has no sandbox for root.
	}
	capabilities := map[string]any{
		"acceptInsecureCerts": true, // The authority of a test cluster is in no trust store.
		"goog:loggingPrefs":   map[string]string{"browser": "WARNING", "performance": "ALL"},
		"goog:chromeOptions":  map[string]any{"binary": browserPath, "args": arguments, "prefs": map[string]any{"download.default_directory": directory}},
	}
	var session struct{ SessionID string }
	b.postCommand("/session", map[string]any{"capabilities": map[string]any{"alwaysMatch": capabilities}}, &session)
	b.sessionPath = "/session/" + session.SessionID
	t.Cleanup(func() {
		if err := b.callDriver(http.MethodDelete, "", nil, nil); err != nil {
			t.Errorf("close the browser: %v", err)
		}
	})
	return b
}

// callDriver sends a command to path within the session and decodes its value into output.
func (b *Browser) callDriver(method, path string, input, output any) error {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	return b.driver.DoJSON(ctx, method, b.sessionPath+path, input, &struct{ Value any }{output})
}

func (b *Browser) postCommand(path string, input, output any) {
	b.t.Helper()
	if err := b.callDriver(http.MethodPost, path, input, output); err != nil {
		b.t.Fatalf("WebDriver command %s: %v", path, err)
	}
}

// Open navigates to url.
func (b *Browser) Open(url string) {
	b.t.Helper()
	b.postCommand("/url", map[string]string{"url": url}, nil)
}

// Evaluate returns the value of a JavaScript expression as a string.
func (b *Browser) Evaluate(expression string) (value string) {
	b.t.Helper()
	b.postCommand("/execute/sync", map[string]any{"script": "return String(" + expression + ")", "args": []any{}}, &value)
	return value
}

// GetText returns the visible text of the page.
func (b *Browser) GetText() string {
	b.t.Helper()
	return b.Evaluate("document.body.innerText")
}

// WaitForText waits until the page shows each of expectedTexts.
func (b *Browser) WaitForText(expectedTexts ...string) {
	b.t.Helper()
	WaitUntil(b.t, "the page shows the expected texts", func() error {
		text := b.GetText()
		for _, expected := range expectedTexts {
			if !strings.Contains(text, expected) {
				return fmt.Errorf("%q is absent from:\n%s", expected, text)
			}
		}
		return nil
	})
}

// sendToElement sends command to the element at xpath, as soon as that accepts it.
func (b *Browser) sendToElement(xpath, command string, input any) {
	b.t.Helper()
	WaitUntil(b.t, "the element "+xpath+" accepts "+command, func() error {
		var reference map[string]string
		err := b.callDriver(http.MethodPost, "/element", map[string]string{"using": "xpath", "value": xpath}, &reference)
		for _, id := range reference { // A reference has one member.
			err = b.callDriver(http.MethodPost, "/element/"+id+"/"+command, input, nil)
		}
		if err != nil {
			return fmt.Errorf("%w on the page:\n%s", err, b.GetText())
		}
		return nil
	})
}

// Click clicks the first link, button, label, option or summary whose text contains text, once it is enabled.
func (b *Browser) Click(text string) {
	b.t.Helper()
	b.sendToElement(fmt.Sprintf("(//a|//button|//label|//option|//summary)[contains(., %[1]q) and not(.//option[contains(., %[1]q)])][1][not(@disabled)]", text), "click", struct{}{})
}

// DoubleClick presses the mouse button twice at a position of the viewport, and calls between after the first click.
func (b *Browser) DoubleClick(x, y int, between func()) {
	b.t.Helper()
	for clickCount := 1; clickCount <= 2; clickCount++ {
		for _, kind := range []string{"mousePressed", "mouseReleased"} {
			event := map[string]any{"type": kind, "x": x, "y": y, "button": "left", "clickCount": clickCount}
			b.postCommand("/goog/cdp/execute", map[string]any{"cmd": "Input.dispatchMouseEvent", "params": event}, nil)
		}
		if clickCount == 1 {
			between()
		}
	}
}

// TypeKeys sends keys to the element that has the focus.
func (b *Browser) TypeKeys(keys ...string) {
	b.t.Helper()
	var actions []map[string]string
	for _, key := range strings.Join(keys, "") {
		actions = append(actions, map[string]string{"type": "keyDown", "value": string(key)}, map[string]string{"type": "keyUp", "value": string(key)})
	}
	b.postCommand("/actions", map[string]any{"actions": []any{map[string]any{"type": "key", "id": "keyboard", "actions": actions}}}, nil)
}

// PasteText inserts text, which may hold tabs, into the element that has the focus.
func (b *Browser) PasteText(text string) {
	b.t.Helper()
	b.postCommand("/goog/cdp/execute", map[string]any{"cmd": "Input.insertText", "params": map[string]string{"text": text}}, nil)
}

// Reload loads the page again, which discards its memory.
func (b *Browser) Reload() {
	b.t.Helper()
	b.postCommand("/refresh", struct{}{}, nil)
}

// GoBack selects the Back button.
func (b *Browser) GoBack() {
	b.t.Helper()
	b.postCommand("/back", struct{}{}, nil)
}

// SetViewport sets the size of the page in CSS pixels. A window cannot be as narrow as a phone.
func (b *Browser) SetViewport(width, height int) {
	b.t.Helper()
	metrics := map[string]any{"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false}
	b.postCommand("/goog/cdp/execute", map[string]any{"cmd": "Emulation.setDeviceMetricsOverride", "params": metrics}, nil)
}

// WaitForScript waits until a JavaScript expression is true.
func (b *Browser) WaitForScript(expression string) {
	b.t.Helper()
	WaitUntil(b.t, expression, func() error {
		if value := b.Evaluate(expression); value != "true" {
			return fmt.Errorf("the value is %s on the page:\n%s", value, b.GetText())
		}
		return nil
	})
}

// SaveScreenshot writes NAME.png to the directory in TOMBLINE_SCREENSHOT_DIR, if that variable is set.
func (b *Browser) SaveScreenshot(name string) {
	b.t.Helper()
	directory := os.Getenv("TOMBLINE_SCREENSHOT_DIR")
	if directory == "" {
		return
	}
	var image []byte
	err := b.callDriver(http.MethodGet, "/screenshot", nil, &image)
	if err := errors.Join(err, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o600)); err != nil {
		b.t.Fatalf("save screenshot %s: %v", name, err)
	}
}

// The WebDriver codes of special keys.
const (
	KeyTab   = "\ue004"
	KeyEnter = "\ue006"
)

// WaitForDownload returns the content of the downloaded file whose name matches pattern.
func (b *Browser) WaitForDownload(pattern string) (content []byte) {
	b.t.Helper()
	WaitUntil(b.t, "the browser saves "+pattern, func() (err error) {
		paths, _ := filepath.Glob(filepath.Join(b.downloadDirectory, pattern))
		if len(paths) != 1 {
			return fmt.Errorf("%d files match, expected 1", len(paths))
		}
		if content, err = os.ReadFile(paths[0]); err == nil && len(content) == 0 {
			return errors.New("the file is empty")
		}
		return err
	})
	return content
}

type logEntry struct{ Source, Message string }

// ListScriptErrors returns the uncaught exceptions and policy violations since its last call.
func (b *Browser) ListScriptErrors() (messages []string) {
	b.t.Helper()
	var entries []logEntry
	b.postCommand("/se/log", map[string]string{"type": "browser"}, &entries)
	for _, entry := range entries {
		if entry.Source != "network" {
			messages = append(messages, entry.Message)
		}
	}
	return messages
}

// ListURLs returns the URL of each request and each fragment navigation since its last call.
func (b *Browser) ListURLs() (urls []string) {
	b.t.Helper()
	var entries []logEntry
	b.postCommand("/se/log", map[string]string{"type": "performance"}, &entries)
	for _, entry := range entries {
		var event struct {
			Message struct {
				Method string
				Params struct {
					URL     string
					Request struct{ URL string }
				}
			}
		}
		if err := json.Unmarshal([]byte(entry.Message), &event); err != nil {
			b.t.Fatal(err)
		}
		switch message := event.Message; message.Method {
		case "Network.requestWillBeSent":
			urls = append(urls, message.Params.Request.URL)
		case "Page.navigatedWithinDocument":
			urls = append(urls, message.Params.URL)
		}
	}
	return urls
}
