package api

import "net/http"

// HasScope reports whether the caller of r has scope, for an option that needs more than its route.
func (m *Mux) HasScope(r *http.Request, scope Scope) bool {
	_, err := m.identifyCaller(r.Header.Get("Authorization"), scope)
	return err == nil
}
