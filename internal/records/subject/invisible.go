package subject

import (
	"fmt"
	"unicode"

	"github.com/torvik/tombline/internal/base/status"
)

// checkVisibility returns status.InvalidArgument if a key, alias or marker of r has a character
// that is invisible or looks like a space. It comes from pasted text, and makes the rule match nothing.
func (r Rules) checkVisibility() error {
	checkTexts := func(location string, texts ...string) error {
		for _, text := range texts {
			for _, character := range text {
				if !unicode.IsPrint(character) && !unicode.IsControl(character) {
					return status.Errorf(status.InvalidArgument, "%s has the invisible character %U: remove it, or replace it with a plain space", location, character)
				}
			}
		}
		return nil
	}
	for index, rule := range r.Keys {
		if err := checkTexts(fmt.Sprintf("keys[%d]", index), append([]string{rule.Key}, rule.Aliases...)...); err != nil {
			return err
		}
	}
	for index, marker := range r.Markers {
		if err := checkTexts(fmt.Sprintf("markers[%d].text", index), marker.Text); err != nil {
			return err
		}
	}
	return nil
}
