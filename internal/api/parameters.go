package api

import (
	"cmp"
	"net/url"
	"strconv"

	"github.com/torvik/tombline/internal/status"
)

// DefaultLimit is the page size of a request that has no limit.
const DefaultLimit = 100

// ParseLimit returns the parameter limit, from 1 to maxLimit, or DefaultLimit if it is absent.
func ParseLimit(parameters url.Values, maxLimit int) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(parameters.Get("limit"), strconv.Itoa(DefaultLimit)))
	if err != nil || limit < 1 || limit > maxLimit {
		return 0, status.Errorf(status.InvalidArgument, "limit must be an integer from 1 to %d", maxLimit)
	}
	return limit, nil
}
