package socketpoll

import (
	"sync"
	"time"
)

const (
	// pollInterval is a third of the time for which a forwarding group collects batches.
	pollInterval = 4 * time.Millisecond
	// A socket is attached again after one to two periods of idlePollCount polls without an event.
	idlePollCount = 250
	maxEventCount = 256
)

// Poller has a goroutine while it has a socket. The zero value is ready for use.
type Poller struct {
	// mutex is held during each poll, and is acquired before that of a Socket.
	mutex sync.Mutex
	// events is nil while no goroutine polls.
	events *eventQueue
	// members is indexed by key, and freeKeys lists its unused elements.
	members  []member
	freeKeys []int32
}

type member struct {
	socket   *Socket
	visit    func() bool
	hasEvent bool
}

// Serve detaches socket, and calls visit on the goroutine of p after bytes have arrived. visit must
// not block. It must read until ErrWouldBlock, or else return false.
//
// Serve returns when socket is attached again, without deadlines: after false, after a second
// without data, at the end of the input, or at once if it cannot be detached.
// No read or write of socket may be in progress when Serve is called.
func (p *Poller) Serve(socket *Socket, visit func() bool) {
	key, err := p.addMember(member{socket: socket, visit: visit, hasEvent: true})
	if err != nil {
		return
	}
	<-socket.onAttach
	p.mutex.Lock()
	p.members[key], p.freeKeys = member{}, append(p.freeKeys, key)
	p.mutex.Unlock()
	socket.mutex.Lock()
	socket.isMember = false
	socket.mutex.Unlock()
}

func (p *Poller) addMember(added member) (key int32, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.events == nil {
		if p.events, err = newEventQueue(); err != nil {
			return 0, err
		}
		go func() {
			for pollCount := 1; p.pollMembers(pollCount%idlePollCount == 0); pollCount++ {
				time.Sleep(pollInterval)
			}
		}()
	}
	if len(p.freeKeys) == 0 {
		p.members, p.freeKeys = append(p.members, member{}), append(p.freeKeys, int32(len(p.members)))
	}
	key = p.freeKeys[len(p.freeKeys)-1]
	if err := added.socket.detach(p, key); err != nil {
		return 0, err
	}
	p.members[key], p.freeKeys = added, p.freeKeys[:len(p.freeKeys)-1]
	return key, nil
}

// pollMembers returns false once p has no member.
func (p *Poller) pollMembers(endsIdlePeriod bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.freeKeys) == len(p.members) {
		p.events.close()
		p.events, p.members, p.freeKeys = nil, nil, nil
		return false
	}
	for eventCount := 0; eventCount < len(p.members) && p.events.forEachEvent(p.visitMember) == maxEventCount; {
		eventCount += maxEventCount
	}
	for key := 0; endsIdlePeriod && key < len(p.members); key++ {
		m := &p.members[key]
		if m.socket != nil && !m.hasEvent {
			m.socket.attach()
		}
		m.hasEvent = false
	}
	return true
}

func (p *Poller) visitMember(key int32, isInputClosed bool) {
	m := &p.members[key]
	s := m.socket
	s.mutex.Lock()
	isDetached := s.poller != nil
	m.hasEvent, s.isReadable, s.isVisited = true, true, isDetached
	s.mutex.Unlock()
	staysDetached := isDetached && !isInputClosed && m.visit()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isVisited = false; !staysDetached {
		s.attachLocked()
	}
}
