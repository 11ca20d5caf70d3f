package leanhttp

import (
	"context"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	methodPrefix  = http.MethodPost + " "
	versionSuffix = " HTTP/1.1"
	lineEnd       = "\r\n"
)

// requestParser reuses the memory of one request for the next.
type requestParser struct {
	// blank has the fields that all requests share, and request is the current one.
	blank, request http.Request
	url            url.URL
	header         http.Header
	values         []string
}

// newRequestParser returns a parser whose requests have the context ctx.
func newRequestParser(ctx context.Context) *requestParser {
	p := &requestParser{header: http.Header{}}
	p.blank = *(&http.Request{
		Method: http.MethodPost, URL: &p.url, Proto: versionSuffix[1:], ProtoMajor: 1, ProtoMinor: 1, Header: p.header, ContentLength: -1,
	}).WithContext(ctx)
	return p
}

// parse returns the request of head, which ends before the empty line, without a body.
// It returns nil for every request that net/http must examine.
func (p *requestParser) parse(head string, paths []string) *http.Request {
	line, head, _ := strings.Cut(head, lineEnd)
	path, isPost := strings.CutPrefix(line, methodPrefix)
	path, isVersionKnown := strings.CutSuffix(path, versionSuffix)
	if !isPost || !isVersionKnown || !slices.Contains(paths, path) {
		return nil
	}
	clear(p.header)
	p.request, p.url, p.values = p.blank, url.URL{Path: path}, p.values[:0]
	p.request.RequestURI = path
	for head != "" {
		line, head, _ = strings.Cut(head, lineEnd)
		name, value, hasColon := strings.Cut(line, ":")
		if value = strings.Trim(value, " \t"); !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) ||
			!p.addField(textproto.CanonicalMIMEHeaderKey(name), value) {
			return nil
		}
	}
	if p.request.Host == "" || p.request.ContentLength < 0 {
		return nil
	}
	return &p.request
}

// addField reports whether the field needs no feature of net/http.
func (p *requestParser) addField(name, value string) bool {
	switch name {
	case "Transfer-Encoding", "Trailer", "Expect", "Upgrade", "Pragma":
		return false
	case "Host":
		isFirst := p.request.Host == ""
		p.request.Host = value
		return isFirst && value != "" && httpguts.ValidHostHeader(value)
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 63)
		if err != nil || p.request.ContentLength >= 0 {
			return false
		}
		p.request.ContentLength = int64(length)
	case "Connection":
		p.request.Close = p.request.Close || httpguts.HeaderValuesContainsToken([]string{value}, "close")
	}
	if earlier := p.header[name]; earlier != nil {
		p.header[name] = append(earlier, value)
	} else {
		p.values = append(p.values, value)
		p.header[name] = slices.Clip(p.values[len(p.values)-1:])
	}
	return true
}
