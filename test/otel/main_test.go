// Package otel checks that the OpenTelemetry Collector and Go SDK can deliver to
// Tombline, and that queries return what they sent.
package otel

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// object is a decoded JSON object.
type object = map[string]any

// queryRecords waits for expectedCount records of signal from serviceName and returns them, newest first.
func queryRecords(t *testing.T, node *harness.Node, signal client.Signal, serviceName string, expectedCount int) []object {
	t.Helper()
	request := client.QueryRequest{Selection: client.Selection{Signal: string(signal), Filters: []client.Filter{{Key: "service.name", Op: "eq", Value: serviceName}}}}
	var response *client.QueryResponse
	harness.WaitUntil(t, "the records are queryable", func() error {
		response = harness.Retry(t, func(ctx context.Context) (*client.QueryResponse, error) { return node.Client.Query(ctx, request) })
		if len(response.Records) < expectedCount {
			return fmt.Errorf("%d records of %s, expected %d", len(response.Records), signal, expectedCount)
		}
		return nil
	})
	records := convertJSON[[]object](t, response.Records)
	if len(records) != expectedCount {
		t.Fatalf("%d records of %s, expected %d: %v", len(records), signal, expectedCount, records)
	}
	return records
}

// convertJSON encodes value as JSON and decodes it as a Result.
func convertJSON[Result any](t *testing.T, value any) (result Result) {
	t.Helper()
	encoded, err := json.Marshal(value)
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// expectMembers fails unless each member of expected is equal in actual.
func expectMembers(t *testing.T, actual, expected object) {
	t.Helper()
	for name, value := range convertJSON[object](t, expected) {
		if !reflect.DeepEqual(actual[name], value) {
			t.Errorf("%s = %v, expected %v in %v", name, actual[name], value, actual)
		}
	}
}
