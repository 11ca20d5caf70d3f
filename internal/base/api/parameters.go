package api

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/status"
)

// DefaultLimit is the page size of a request that has no limit.
const DefaultLimit = 100

// checkParameters refuses a rawQuery of which a handler that reads knownNames would ignore a part.
// An unknown name can be a misplaced subject value, so the error does not repeat it.
func checkParameters(rawQuery string, knownNames []string) error {
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return status.Errorf(status.InvalidArgument, `the query parameters are not URL-encoded: write ";" as %%3B and "%%" as %%25`)
	}
	for name, values := range parameters {
		switch {
		case len(knownNames) == 0:
			return status.Errorf(status.InvalidArgument, "this endpoint takes no query parameters")
		case !slices.Contains(knownNames, name):
			return status.Errorf(status.InvalidArgument, "a query parameter is unknown, expected one of %s", strings.Join(knownNames, ", "))
		case len(values) > 1:
			return status.Errorf(status.InvalidArgument, "the query parameter %s occurs %d times, expected once", name, len(values))
		}
	}
	return nil
}

// ParseLimit returns the parameter limit, from 1 to maxLimit, or DefaultLimit if it is absent.
func ParseLimit(parameters url.Values, maxLimit int) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(parameters.Get("limit"), strconv.Itoa(DefaultLimit)))
	if err != nil || limit < 1 || limit > maxLimit {
		return 0, status.Errorf(status.InvalidArgument, "limit must be an integer from 1 to %d", maxLimit)
	}
	return limit, nil
}

// ParseForm fills r.Form from the URL and from a form body of at most maxBytes.
func ParseForm(w http.ResponseWriter, r *http.Request, maxBytes int64) error {
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout)) // A test recorder has no deadlines.
	body := newBudgetedBody(w, r, maxBytes)
	defer body.releaseAfter(r.Context())
	r.Body = body
	err := r.ParseForm()
	if r.Body = body.ReadCloser; status.Is(err, status.Unavailable) {
		return err
	}
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return status.Errorf(status.TooLarge, "the request body exceeds %d bytes", maxBytes)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errBodyTimeout
	case err != nil:
		return status.Errorf(status.InvalidArgument, "the parameters are not URL-encoded")
	}
	_ = controller.SetReadDeadline(time.Time{})
	return nil
}
