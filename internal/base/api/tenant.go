package api

import (
	"net/http"
	"slices"

	"github.com/torvik/tombline/internal/base/status"
)

// tenantHeader is the canonical form of X-Scope-OrgID, which selects a tenant of Loki, Mimir and Tempo.
const tenantHeader = "X-Scope-Orgid"

// singleTenantIDs are the tenant IDs that those three use without multi-tenancy, and the empty value.
var singleTenantIDs = []string{"fake", "anonymous", "single-tenant", ""}

// ErrOtherTenant is the error of CheckTenant.
var ErrOtherTenant = status.Errorf(status.InvalidArgument, "X-Scope-OrgID names a tenant, but a cluster does not separate tenants: "+
	"remove the header, or set tenant_id in the configuration if the whole cluster belongs to that tenant")

// CheckTenant refuses a request for scope that expects to be isolated from other tenants. header may hold gRPC metadata.
func (m *Mux) CheckTenant(header http.Header, scope Scope) error {
	for _, tenantID := range header[tenantHeader] {
		if tenantID != m.config.TenantID && !slices.Contains(singleTenantIDs, tenantID) {
			m.recordRefusal(scope, ErrOtherTenant)
			return ErrOtherTenant
		}
	}
	return nil
}
