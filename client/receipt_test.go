package client_test

import (
	"crypto/ed25519"
	"encoding/json"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestReceiptVerifiesAfterAFormatterUnescapesIt(t *testing.T) {
	const reference = "Legal & Privacy <EU>"
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	message, err := json.Marshal(client.Receipt{Version: client.ReceiptVersion, Reference: reference})
	require.NoError(t, err)
	formatted := strings.NewReplacer(`\u0026`, "&", `\u003c`, "<", `\u003e`, ">").Replace(string(message))
	signed := client.SignedReceipt{
		Receipt:    []byte(formatted),
		ReceiptKey: client.ReceiptKey{Algorithm: client.ReceiptAlgorithm, PublicKey: publicKey},
		Signature:  ed25519.Sign(privateKey, message),
	}
	if receipt, err := signed.Verify(publicKey); err != nil || receipt.Reference != reference {
		t.Fatalf("Verify() = %+v, %v, expected the reference %q", receipt, err, reference)
	}
	signed.Receipt = []byte(strings.Replace(formatted, "<", ">", 1))
	if _, err := signed.Verify(publicKey); err == nil {
		t.Error("a receipt with a changed reference is valid")
	}
}

func TestSignedReceiptRefusesMembersThatAreNotSigned(t *testing.T) {
	const members = `"receipt":{"reference":"CASE-1"},"algorithm":"ed25519","public_key":"AQ==","signature":"Ag=="`
	var signed client.SignedReceipt
	require.NoError(t, json.Unmarshal([]byte("{"+members+"}"), &signed))
	if encoded, err := json.Marshal(signed); err != nil || string(encoded) != "{"+members+"}" {
		t.Errorf("the receipt is encoded as %s with the error %v, expected its input", encoded, err)
	}
	for _, name := range []string{"receipt", "Receipt", `r\u0065ceipt`, "reference"} {
		if err := json.Unmarshal([]byte(`{"`+name+`":{"reference":"CASE-2"},`+members+"}"), new(client.SignedReceipt)); err == nil {
			t.Errorf("a receipt with the further member %s is decoded", name)
		}
	}
}
