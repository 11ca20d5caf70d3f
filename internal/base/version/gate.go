package version

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
	"sync"

	"github.com/torvik/tombline/internal/base/status"
)

// Gate names a command, message, field or stored format that Baseline lacks. The zero Gate is always open.
type Gate struct {
	name    string
	version Version
}

// gates holds every Gate by its name. It changes only while packages are initialized.
var gates = map[string]Gate{}

// NewGate returns a Gate that opens at the cluster version opensAt. Call it in
// the initializer of a package-level variable, with a unique name.
func NewGate(name string, opensAt Version) Gate {
	if _, isUsed := gates[name]; isUsed || opensAt <= Baseline {
		panic(fmt.Sprintf("gate %q is defined twice, or its version %d is not above the baseline", name, opensAt))
	}
	gates[name] = Gate{name: name, version: opensAt}
	return gates[name]
}

// IsOpen reports whether every node of a cluster with clusterVersion supports g.
func (g Gate) IsOpen(clusterVersion Version) bool { return clusterVersion >= g.version }

// GetVersion returns the lowest cluster version at which g is open.
func (g Gate) GetVersion() Version { return max(g.version, Baseline) }

// Check returns a status.Conflict unless g is open.
func (g Gate) Check(clusterVersion Version) error {
	if g.IsOpen(clusterVersion) {
		return nil
	}
	return status.Errorf(status.Conflict, "%s needs cluster version %d, but the cluster has version %d: upgrade every node, then finalize the upgrade",
		g.name, g.version, clusterVersion)
}

// CheckFields returns the error of Gate.Check if value holds, at any depth, a struct field with the
// tag `gate:"NAME"` that is not zero. Such a field also needs the JSON option omitzero.
// It does not look into interface values.
func CheckFields(value any, clusterVersion Version) error {
	return checkValue(reflect.ValueOf(value), clusterVersion)
}

func checkValue(value reflect.Value, clusterVersion Version) error {
	if !value.IsValid() || getHighestGateVersion(value.Type()) <= clusterVersion {
		return nil
	}
	switch value.Kind() {
	case reflect.Pointer:
		return checkValue(value.Elem(), clusterVersion)
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if fieldValue.IsZero() {
				continue
			}
			if err := cmp.Or(getFieldGate(field).Check(clusterVersion), checkValue(fieldValue, clusterVersion)); err != nil {
				return err
			}
		}
	default: // Only an array, a slice or a map is left that can hold a gated field.
		for _, element := range value.Seq2() {
			if err := checkValue(element, clusterVersion); err != nil {
				return err
			}
		}
	}
	return nil
}

func getFieldGate(field reflect.StructField) Gate {
	name, isGated := field.Tag.Lookup("gate")
	gate, isDefined := gates[name]
	if isGated && (!isDefined || !strings.Contains(field.Tag.Get("json"), ",omitzero")) {
		panic(fmt.Sprintf("field %s lacks the JSON option omitzero, or its gate %q is not defined", field.Name, name))
	}
	return gate
}

// highestGateVersions caches getHighestGateVersion by reflect.Type.
var highestGateVersions sync.Map

// getHighestGateVersion returns the version at which every field within root is allowed, or 0.
func getHighestGateVersion(root reflect.Type) (highest Version) {
	if cached, found := highestGateVersions.Load(root); found {
		return cached.(Version)
	}
	isVisited := map[reflect.Type]bool{}
	for pending := []reflect.Type{root}; len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		if isVisited[current] {
			continue
		}
		isVisited[current] = true
		switch current.Kind() {
		case reflect.Pointer, reflect.Array, reflect.Slice, reflect.Map:
			pending = append(pending, current.Elem())
		case reflect.Struct:
			for field := range current.Fields() {
				highest, pending = max(highest, getFieldGate(field).version), append(pending, field.Type)
			}
		default:
		}
	}
	highestGateVersions.Store(root, highest)
	return highest
}
