package security

import (
	"crypto/tls"
	"fmt"
	"sync"
	"time"
)

const (
	// A ticket key seals for one ticketKeyPeriod. It opens for the seven days that
	// crypto/tls allows a ticket, and one period early, for a node whose clock is behind.
	ticketKeyPeriod        = 24 * time.Hour
	pastTicketKeyCount     = 7
	ticketKeyPurposeFormat = "tombline tls 1.3 session ticket v1 period %d"
)

// ShareSessionTickets lets every node with s resume the TLS 1.3 sessions of config,
// also after a restart. The keys are derived from s and the date.
//
// Those keys reveal no recorded traffic, because crypto/tls makes a new key exchange
// in each resumption and has no early data. A ticket of TLS 1.2 holds the key of its
// session, which must not outlive an erasure in a secret on disk. So it is sealed
// with a random key that stays in the memory of this process.
func (s Secret) ShareSessionTickets(config *tls.Config, getTime func() time.Time) {
	var (
		shared, local tls.Config
		mutex         sync.Mutex
		keyedPeriod   int64 = -1
	)
	selectSealer := func(state *tls.ConnectionState) *tls.Config {
		if state.Version < tls.VersionTLS13 {
			return &local
		}
		period := getTime().Unix() / int64(ticketKeyPeriod/time.Second)
		mutex.Lock()
		defer mutex.Unlock()
		if period != keyedPeriod {
			deriveKey := func(period int64) [32]byte { return s.DeriveKey(fmt.Sprintf(ticketKeyPurposeFormat, period)) }
			var keys [][32]byte
			for age := range int64(pastTicketKeyCount + 1) {
				keys = append(keys, deriveKey(period-age))
			}
			shared.SetSessionTicketKeys(append(keys, deriveKey(period+1)))
			keyedPeriod = period
		}
		return &shared
	}
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return selectSealer(&state).EncryptTicket(state, session)
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		return selectSealer(&state).DecryptTicket(ticket, state)
	}
}
