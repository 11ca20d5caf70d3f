// Package status defines errors with a code that survives node-to-node calls
// and maps to an HTTP status. A message never holds a subject value (I10).
package status

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// Code classifies an error. It is the "code" of a native API error.
type Code string

// The codes. A fault that a retry may cure is Unavailable.
const (
	InvalidArgument      Code = "invalid_argument"
	Unauthenticated      Code = "unauthenticated"
	PermissionDenied     Code = "permission_denied"
	NotFound             Code = "not_found"
	MethodNotAllowed     Code = "method_not_allowed"
	Conflict             Code = "conflict"
	Gone                 Code = "gone"
	TooLarge             Code = "too_large"
	UnsupportedMediaType Code = "unsupported_media_type"
	LimitExceeded        Code = "limit_exceeded"
	Unavailable          Code = "unavailable"
	// Overloaded means that a leader refused a batch before proposing it, and that the caller should send fewer.
	// For a read of its spill, it means that its builds are late, and that the caller may try again.
	Overloaded Code = "overloaded"
	// NotLeader tells the caller to try another node, Error.Leader if it is set.
	NotLeader Code = "not_leader"
	// OutOfRange means that the callee does not hold the requested offsets or slot.
	OutOfRange Code = "out_of_range"
	// StaleLayout means that the callee no longer has the round or the frontier of the
	// caller's layout. The caller starts again under a newer layout.
	StaleLayout Code = "stale_layout"
)

var httpStatusByCode = map[Code]int{
	InvalidArgument:      http.StatusBadRequest,
	Unauthenticated:      http.StatusUnauthorized,
	PermissionDenied:     http.StatusForbidden,
	NotFound:             http.StatusNotFound,
	MethodNotAllowed:     http.StatusMethodNotAllowed,
	Conflict:             http.StatusConflict,
	Gone:                 http.StatusGone,
	TooLarge:             http.StatusRequestEntityTooLarge,
	UnsupportedMediaType: http.StatusUnsupportedMediaType,
	LimitExceeded:        http.StatusUnprocessableEntity,
}

// HTTPStatus returns the HTTP status of c. Every transient code is 503.
func (c Code) HTTPStatus() int {
	if httpStatus, ok := httpStatusByCode[c]; ok {
		return httpStatus
	}
	return http.StatusServiceUnavailable
}

// Error is an error with a Code.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Leader is the ID of the node that is believed to lead, with NotLeader.
	Leader uint64 `json:"leader,omitempty"`
	// LeaderAddress is the peer address of Leader, for a caller that does not know that node.
	LeaderAddress string `json:"leader_address,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with code and a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// FromError returns the code of the *Error that err wraps, with the message of
// err. Any other error, such as an I/O error or a timeout, is Unavailable.
// err must not be nil.
func FromError(err error) *Error {
	if coded, ok := errors.AsType[*Error](err); ok {
		return &Error{Code: coded.Code, Message: err.Error(), Leader: coded.Leader, LeaderAddress: coded.LeaderAddress}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return &Error{Code: Unavailable, Message: "timeout: " + err.Error()}
	}
	return &Error{Code: Unavailable, Message: err.Error()}
}

// Is reports whether err wraps an *Error with code.
func Is(err error, code Code) bool {
	coded, ok := errors.AsType[*Error](err)
	return ok && coded.Code == code
}
