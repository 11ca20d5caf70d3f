package token

import (
	"encoding/binary"
	"time"

	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/audit"
)

// The keys in the control group. Each prefix is followed by a big-endian ID.
const (
	infoKeyPrefix    = "t/info/"
	revokedKeyPrefix = "t/revoked/"
	// versionKey holds a random number that changes with each revocation.
	versionKey = "t/version"
)

// Info is what the cluster knows of a token. One that was signed offline is
// known only once it is revoked, and only by its ID.
type Info struct {
	Claims
	CreatedAt time.Time `json:"created_at,omitzero"`
	CreatedBy string    `json:"created_by,omitempty"`
	RevokedAt time.Time `json:"revoked_at,omitzero"`
	RevokedBy string    `json:"revoked_by,omitempty"`
	// SignerID is a fingerprint of the key that signed the token. It is empty for a token of version 1.
	SignerID string `json:"signer_id,omitempty"`
	// State is set in a listing, and is not stored.
	State State `json:"state,omitempty"`
}

type changeRequest struct {
	// Claims has only an ID in a revocation.
	Claims   Claims `json:"claims"`
	Caller   string `json:"caller"`
	SignerID string `json:"signer_id,omitempty"`
}

type listResponse struct {
	Tokens []Info `json:"tokens"`
}

// revocationList is both the request and the response of revocationsMethod. IDs
// is omitted if the caller already has Version.
type revocationList struct {
	Version uint64 `json:"version"`
	IDs     []ID   `json:"ids,omitempty"`
	Origin  Origin `json:"origin,omitzero"`
}

var (
	createMethod      = transport.NewMethod[changeRequest, Info]("token.create")
	revokeMethod      = transport.NewMethod[changeRequest, Info]("token.revoke")
	listMethod        = transport.NewMethod[struct{}, listResponse]("token.list")
	revocationsMethod = transport.NewMethod[revocationList, revocationList]("token.revocations")
)

// RegisterService makes a controller keep the tokens. Call it before group.Start.
func RegisterService(group *control.Group) {
	control.HandleCommand(group, createMethod, applyCreation)
	control.HandleCommand(group, revokeMethod, applyRevocation)
	control.HandleCommand(group, freshStartMethod, applyFreshStart)
	control.HandleCommand(group, markMissingMethod, applyMarkMissing)
	control.HandleRead(group, listMethod, listTokens)
	control.HandleRead(group, revocationsMethod, listRevocations)
}

func getKey(keyPrefix string, id ID) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyPrefix), uint64(id))
}

func readInfo(tx *control.Tx, id ID) (info *Info, found bool, err error) {
	info = &Info{Claims: Claims{ID: id}}
	found, err = control.GetJSON(tx, getKey(infoKeyPrefix, id), info)
	return info, found, err
}

func writeInfo(tx *control.Tx, info *Info, action audit.Action, caller string) error {
	if err := tx.SetJSON(getKey(infoKeyPrefix, info.ID), info); err != nil {
		return err
	}
	details := map[string]string{"name": info.Name, "scopes": FormatScopes(info.Scopes)}
	return audit.Append(tx, audit.Event{Action: action, Caller: caller, Target: info.ID.String(), Details: details})
}

func applyCreation(tx *control.Tx, request *changeRequest) (*Info, error) {
	info, found, err := readInfo(tx, request.Claims.ID)
	if err != nil || found {
		return info, err
	}
	info = &Info{Claims: request.Claims, CreatedAt: tx.Time().UTC(), CreatedBy: request.Caller, SignerID: request.SignerID}
	return info, writeInfo(tx, info, audit.ActionCreateToken, request.Caller)
}

func applyRevocation(tx *control.Tx, request *changeRequest) (*Info, error) {
	info, _, err := readInfo(tx, request.Claims.ID)
	if err != nil || !info.RevokedAt.IsZero() {
		return info, err
	}
	info.RevokedAt, info.RevokedBy = tx.Time().UTC(), request.Caller
	addRevocation(tx, info.ID)
	return info, writeInfo(tx, info, audit.ActionRevokeToken, request.Caller)
}

func addRevocation(tx *control.Tx, id ID) {
	tx.Set(getKey(revokedKeyPrefix, id), nil)
	changeVersion(tx, uint64(id))
}

// changeVersion takes a random number: the log index alone could repeat after a recovery of the control group.
func changeVersion(tx *control.Tx, random uint64) {
	tx.Set([]byte(versionKey), binary.BigEndian.AppendUint64(nil, random^uint64(tx.Index())))
}

func listTokens(reader control.Reader, _ *struct{}) (*listResponse, error) {
	response := &listResponse{Tokens: []Info{}}
	err := control.ScanJSON(reader, []byte(infoKeyPrefix), control.PrefixEnd([]byte(infoKeyPrefix)), false, func(info *Info) bool {
		response.Tokens = append(response.Tokens, *info)
		return true
	})
	return response, err
}

// ReadRevocationVersion returns a number that changes with each revocation. It is 0 before the first.
func ReadRevocationVersion(reader control.Reader) (uint64, error) {
	encoded, found, err := reader.Get([]byte(versionKey))
	if err != nil || !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(encoded), nil
}

func listRevocations(reader control.Reader, known *revocationList) (*revocationList, error) {
	version, err := ReadRevocationVersion(reader)
	response := &revocationList{Version: version}
	if err == nil {
		response.Origin, err = ReadOrigin(reader)
	}
	if err != nil || version == known.Version {
		return response, err
	}
	return response, reader.Scan([]byte(revokedKeyPrefix), control.PrefixEnd([]byte(revokedKeyPrefix)), false, func(key, _ []byte) bool {
		response.IDs = append(response.IDs, ID(binary.BigEndian.Uint64(key[len(revokedKeyPrefix):])))
		return true
	})
}
