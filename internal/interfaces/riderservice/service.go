// Package riderservice keeps, in the control group, the services that an operator has declared as used by riders alone.
//
// Each change is committed together with its audit event, and each read is linearizable. A ledger backup
// has no declarations, so that a restore cannot bring back a revoked one.
package riderservice

import (
	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/audit"
)

const (
	// keyPrefix is followed by the service name. The value is a client.RiderService.
	keyPrefix = "rs/"
	// maxServiceCount bounds the list, which each search for related identifiers reads.
	maxServiceCount = 10_000
)

type changeRequest struct {
	Name   string `json:"name"`
	Caller string `json:"caller"`
}

var (
	declareMethod = transport.NewMethod[changeRequest, client.RiderServiceList]("rider_service.declare")
	revokeMethod  = transport.NewMethod[changeRequest, client.RiderServiceList]("rider_service.revoke")
	listMethod    = transport.NewMethod[struct{}, client.RiderServiceList]("rider_service.list")
)

// RegisterService makes a controller keep the declarations. Call it before group.Start.
func RegisterService(group *control.Group) {
	control.HandleCommand(group, declareMethod, applyDeclaration)
	control.HandleCommand(group, revokeMethod, applyRevocation)
	control.HandleRead(group, listMethod, func(reader control.Reader, _ *struct{}) (*client.RiderServiceList, error) {
		return readServices(reader)
	})
}

func readServices(reader control.Reader) (*client.RiderServiceList, error) {
	list := &client.RiderServiceList{Services: []client.RiderService{}}
	err := control.ScanJSON(reader, []byte(keyPrefix), control.PrefixEnd([]byte(keyPrefix)), false, func(service *client.RiderService) bool {
		list.Services = append(list.Services, *service)
		return true
	})
	return list, err
}

func applyDeclaration(tx *control.Tx, request *changeRequest) (*client.RiderServiceList, error) {
	key := []byte(keyPrefix + request.Name)
	if _, found, err := tx.Get(key); err != nil {
		return nil, err
	} else if found {
		return readServices(tx)
	}
	if err := tx.SetJSON(key, client.RiderService{Name: request.Name, DeclaredAt: tx.Time()}); err != nil {
		return nil, err
	}
	list, err := auditChange(tx, audit.ActionDeclareRiderService, request)
	if err == nil && len(list.Services) > maxServiceCount {
		return nil, status.Errorf(status.LimitExceeded, "%d services are declared, which is the limit", maxServiceCount)
	}
	return list, err
}

func applyRevocation(tx *control.Tx, request *changeRequest) (*client.RiderServiceList, error) {
	key := []byte(keyPrefix + request.Name)
	if _, found, err := tx.Get(key); err != nil {
		return nil, err
	} else if !found {
		return readServices(tx)
	}
	tx.Delete(key)
	return auditChange(tx, audit.ActionRevokeRiderService, request)
}

// auditChange appends the audit event of request, and returns the declarations after the writes of tx.
func auditChange(tx *control.Tx, action audit.Action, request *changeRequest) (*client.RiderServiceList, error) {
	if err := audit.Append(tx, audit.Event{Action: action, Caller: request.Caller, Target: request.Name}); err != nil {
		return nil, err
	}
	return readServices(tx)
}
