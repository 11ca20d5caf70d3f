package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

const riderServicesPath = "/api/v1/rider-services"

// RiderService is the declaration that only riders use the service with this service.name.
// A related identifier has SharingNone only if a record of such a service ties it to the person.
type RiderService struct {
	Name       string    `json:"name"`
	DeclaredAt time.Time `json:"declared_at"`
}

// RiderServiceList holds all declarations, sorted by name.
type RiderServiceList struct {
	Services []RiderService `json:"services"`
}

// ListRiderServices returns the current declarations.
func (c *Client) ListRiderServices(ctx context.Context) (*RiderServiceList, error) {
	return requestJSON[RiderServiceList](ctx, c, http.MethodGet, riderServicesPath, nil)
}

// DeclareRiderService declares that only riders use the service name. It is idempotent, and returns all declarations.
func (c *Client) DeclareRiderService(ctx context.Context, name string) (*RiderServiceList, error) {
	return requestJSON[RiderServiceList](ctx, c, http.MethodPut, riderServicesPath+"/"+url.PathEscape(name), nil)
}

// RevokeRiderService removes the declaration of the service name. It is idempotent, and returns the remaining declarations.
func (c *Client) RevokeRiderService(ctx context.Context, name string) (*RiderServiceList, error) {
	return requestJSON[RiderServiceList](ctx, c, http.MethodDelete, riderServicesPath+"/"+url.PathEscape(name), nil)
}
