package link

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"
)

// proxyFor follows HTTPS_PROXY and NO_PROXY. It is nil for loopback.
func proxyFor(address string) *url.URL {
	at, _ := httpproxy.FromEnvironment().ProxyFunc()(&url.URL{Scheme: "https", Host: address}) // only a CGI program gets an error
	return at
}

func dialThrough(ctx context.Context, dialer *net.Dialer, at *url.URL, address string) (net.Conn, error) {
	if at.Scheme != "http" && at.Scheme != "https" {
		socks, err := proxy.FromURL(at, dialer)
		if err != nil {
			return nil, fmt.Errorf("HTTPS_PROXY: %w", err)
		}
		return socks.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	}
	conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(at.Hostname(), cmp.Or(at.Port(), at.Scheme)))
	if err != nil {
		return nil, fmt.Errorf("the proxy in HTTPS_PROXY: %w", err)
	}
	raw := conn
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	if at.Scheme == "https" {
		conn = tls.Client(conn, &tls.Config{ServerName: at.Hostname(), MinVersion: tls.VersionTLS12})
	}
	if err = askToConnect(conn, at.User, address); !stop() || err != nil {
		raw.Close()
		return nil, fmt.Errorf("the proxy at %s: %w", at.Host, errors.Join(err, ctx.Err()))
	}
	return conn, nil
}

// askToConnect can read ahead safely, as the other end says nothing until this one has begun its handshake.
func askToConnect(conn net.Conn, user *url.Userinfo, address string) error {
	const longestAnswerBytes = 16 << 10
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if password, _ := user.Password(); user != nil {
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, longestAnswerBytes)), request) //nolint:bodyclose // the body is the tunnel
	if err == nil && answer.StatusCode/100 != 2 {
		err = fmt.Errorf("it answers %q for %s", answer.Status, address)
	}
	return err
}
