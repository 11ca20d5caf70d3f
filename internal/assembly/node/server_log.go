package node

import (
	"context"
	"log"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

const (
	handshakeErrorPrefix     = "http: TLS handshake error"
	handshakeWarningInterval = time.Minute
)

// disconnectCauses end the handshake error of a client that has left or is silent, such as a TCP health check.
var disconnectCauses = []string{"EOF", "connection reset by peer", "broken pipe", "i/o timeout", "use of closed network connection"}

// serverLogWriter receives the messages of net/http, which has no structured form of them. Any client
// can cause a handshake error, so those are warnings at most once in handshakeWarningInterval.
type serverLogWriter struct {
	logger            *slog.Logger
	handshakeWarnings rate.Sometimes
}

func newServerLog(logger *slog.Logger) *log.Logger {
	return log.New(&serverLogWriter{logger: logger, handshakeWarnings: rate.Sometimes{Interval: handshakeWarningInterval}}, "", 0)
}

func (w *serverLogWriter) Write(line []byte) (int, error) {
	message, level := strings.TrimSuffix(string(line), "\n"), slog.LevelWarn
	if strings.HasPrefix(message, handshakeErrorPrefix) {
		level = slog.LevelDebug
		if !slices.ContainsFunc(disconnectCauses, func(cause string) bool { return strings.HasSuffix(message, cause) }) {
			w.handshakeWarnings.Do(func() { level = slog.LevelWarn })
		}
	}
	w.logger.Log(context.Background(), level, message)
	return len(line), nil
}
