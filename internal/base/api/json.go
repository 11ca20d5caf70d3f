package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/status"
)

const (
	// RetryDelay is the Retry-After of a 503. Ingest asks a flooding token for more.
	RetryDelay = time.Second
	// bodyTimeout bounds the time that a client may take to send a JSON or form body.
	bodyTimeout = 30 * time.Second
)

var errBodyTimeout = status.Errorf(status.Unavailable, "the body did not arrive within %s", bodyTimeout)

// WriteJSON answers with httpStatus and value. It writes nothing if value cannot be encoded.
func WriteJSON(w http.ResponseWriter, httpStatus int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode the response: %w", err)
	}
	return WriteEncodedJSON(w, httpStatus, body)
}

// WriteEncodedJSON answers with httpStatus and body, to which it appends a newline.
func WriteEncodedJSON(w http.ResponseWriter, httpStatus int, body []byte) error {
	body = append(body, '\n')
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(httpStatus)
	_, err := w.Write(body)
	return err
}

// ConvertError returns err as a client sees it: the codes that only nodes act on
// become status.Unavailable.
func ConvertError(err error) *status.Error {
	converted := status.FromError(err)
	if converted.Code.HTTPStatus() == http.StatusServiceUnavailable {
		return &status.Error{Code: status.Unavailable, Message: converted.Message}
	}
	return converted
}

// SetErrorHeaders sets the headers that an answer with code needs, and removes
// those that described the body which the handler meant to send.
func SetErrorHeaders(header http.Header, code status.Code) {
	for _, name := range []string{"Content-Disposition", "Content-Encoding", "Content-Length", "Etag", "Last-Modified"} {
		header.Del(name)
	}
	switch code.HTTPStatus() {
	case http.StatusServiceUnavailable:
		header.Set("Retry-After", strconv.Itoa(int(RetryDelay.Seconds())))
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", `Bearer realm="tombline"`)
	}
}

// WriteError answers with {"error": {"code": ..., "message": ...}}.
func WriteError(w http.ResponseWriter, _ *http.Request, err error) {
	converted := ConvertError(err)
	SetErrorHeaders(w.Header(), converted.Code)
	// A failed write means that the client is gone.
	_ = WriteJSON(w, converted.Code.HTTPStatus(), map[string]*status.Error{"error": converted})
}

// DecodeJSON decodes a body of at most maxBytes that holds one JSON value into
// value. It refuses unknown fields and more values than a jsonCounter allows, and decodes a number into an interface as a
// json.Number. Its errors are status errors without any value of the body,
// except those that an UnmarshalJSON method returns as a *status.Error.
func DecodeJSON(w http.ResponseWriter, r *http.Request, maxBytes int64, value any) error {
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout)) // A test recorder has no deadlines.
	body := newBudgetedBody(w, r, maxBytes)
	body.values = newJSONCounter(maxBytes)
	defer body.releaseAfter(r.Context())
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	if err := decoder.Decode(value); err != nil {
		return describeDecodeError(err)
	}
	switch _, err := decoder.Token(); {
	case err == nil:
		return status.Errorf(status.InvalidArgument, "the body has data after its JSON value")
	case !errors.Is(err, io.EOF):
		return describeDecodeError(err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return nil
}

func describeDecodeError(err error) error {
	if coded, ok := errors.AsType[*status.Error](err); ok {
		return coded
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return status.Errorf(status.TooLarge, "the body exceeds %d bytes", tooLarge.Limit)
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return status.Errorf(status.InvalidArgument, "the body is not valid JSON at byte %d", syntax.Offset)
	}
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		subject := "the body"
		if mismatch.Field != "" {
			subject = "field " + mismatch.Field
		}
		return status.Errorf(status.InvalidArgument, "%s must be %s", subject, describeType(mismatch.Type))
	}
	if _, ok := errors.AsType[*time.ParseError](err); ok || strings.HasPrefix(err.Error(), "Time.UnmarshalJSON") {
		return status.Errorf(status.InvalidArgument, "a time must be an RFC 3339 string, such as \"2027-01-07T10:00:00Z\"")
	}
	if field, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		// A misplaced subject value can appear as a field name, so only a name
		// that looks like one of the API is repeated.
		if len(field) > 34 || strings.Trim(field, `"abcdefghijklmnopqrstuvwxyz_`) != "" {
			return status.Errorf(status.InvalidArgument, "the body has an unknown field")
		}
		return status.Errorf(status.InvalidArgument, "the body has the unknown field %s", field)
	}
	switch {
	case errors.Is(err, io.EOF):
		return status.Errorf(status.InvalidArgument, "the body is empty, expected a JSON object")
	case errors.Is(err, io.ErrUnexpectedEOF):
		return status.Errorf(status.InvalidArgument, "the body ends inside a JSON value")
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errBodyTimeout
	}
	return status.Errorf(status.InvalidArgument, "a field of the body has an invalid value")
}

func describeType(expected reflect.Type) string {
	switch kind := expected.Kind(); {
	case kind == reflect.Bool:
		return "true or false"
	case kind >= reflect.Int && kind <= reflect.Uint64:
		return "an integer in the range of " + kind.String()
	case kind == reflect.Float32 || kind == reflect.Float64:
		return "a number"
	case kind == reflect.String:
		return "a string"
	case kind == reflect.Slice || kind == reflect.Array:
		return "an array"
	}
	return "an object"
}
