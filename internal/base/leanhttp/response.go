package leanhttp

import (
	"cmp"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

// responseWriter buffers one response.
type responseWriter struct {
	body           *requestBody
	header         http.Header
	statusCode     int
	content, frame []byte
}

var responseWriterPool = sync.Pool{New: func() any { return &responseWriter{header: http.Header{}} }}

// acquireResponseWriter returns an empty writer for the request of body.
func acquireResponseWriter(body *requestBody) *responseWriter {
	w := responseWriterPool.Get().(*responseWriter)
	w.body = body
	return w
}

func (w *responseWriter) release() {
	clear(w.header)
	w.body, w.statusCode, w.content = nil, 0, w.content[:0]
	responseWriterPool.Put(w)
}

// encodeFrame returns the bytes of the response, which are valid until release.
func (w *responseWriter) encodeFrame(staysOpen bool) []byte {
	statusCode := cmp.Or(w.statusCode, http.StatusOK)
	dst := strconv.AppendInt(append(w.frame[:0], "HTTP/1.1 "...), int64(statusCode), 10)
	dst = append(append(dst, ' '), http.StatusText(statusCode)...)
	dst = appendDate(append(dst, "\r\nDate: "...), time.Now())
	dst = strconv.AppendInt(append(dst, "\r\nContent-Length: "...), int64(len(w.content)), 10)
	if !staysOpen {
		dst = append(dst, "\r\nConnection: close"...)
	}
	for name, values := range w.header {
		for _, value := range values {
			if name != "Content-Length" && httpguts.ValidHeaderFieldValue(value) {
				dst = append(append(append(append(dst, lineEnd...), name...), ": "...), value...)
			}
		}
	}
	w.frame = append(append(dst, lineEnd+lineEnd...), w.content...)
	return w.frame
}

type formattedDate struct {
	unixSeconds int64
	text        string
}

var lastDate atomic.Pointer[formattedDate]

func appendDate(dst []byte, now time.Time) []byte {
	date := lastDate.Load()
	if date == nil || date.unixSeconds != now.Unix() {
		date = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(date)
	}
	return append(dst, date.text...)
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(statusCode int) { w.statusCode = cmp.Or(w.statusCode, statusCode) }

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.content = append(w.content, data...)
	return len(data), nil
}

// SetReadDeadline serves http.ResponseController.
func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	w.body.deadline = deadline
	return nil
}
