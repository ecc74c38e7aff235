package config

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
)

var validHostName = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Addresses lists those at which the node is reached.
func (n Node) Addresses() []string {
	if n.Admin == "" {
		return []string{n.Client, n.Peer}
	}
	return []string{n.Client, n.Peer, n.Admin}
}

// Listening returns the node with the addresses that it listens on in place of those at which it is reached.
func (n Node) Listening() Node {
	n.Client = cmp.Or(n.ListenClient, withHost(n.Client, n.Listen))
	n.Peer = cmp.Or(n.ListenPeer, withHost(n.Peer, n.Listen))
	n.Admin = cmp.Or(n.ListenAdmin, withHost(n.Admin, n.Listen))
	return n
}

func withHost(address, host string) string {
	_, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return address
	}
	return net.JoinHostPort(host, port)
}

func (n Node) checkListening() error {
	if n.Listen != "" && !validHost(n.Listen) {
		return fmt.Errorf(`node %s needs listen to be a host with no port, such as "0.0.0.0", and has %q; `+
			"for other ports, set listen_client, listen_peer or listen_admin", n.Name, n.Listen)
	}
	for _, address := range []string{n.ListenClient, n.ListenPeer, n.ListenAdmin} {
		if address != "" && !validAddress(address) {
			return fmt.Errorf("node %s needs addresses to listen on of the form host:port, and has %q", n.Name, address)
		}
	}
	if n.ListenAdmin != "" && n.Admin == "" {
		return fmt.Errorf("node %s has listen_admin, and needs admin too, to say where that is reached", n.Name)
	}
	return checkCertificateNames(n.CertificateNames)
}

func checkCertificateNames(names []string) error {
	for _, name := range names {
		if !validHost(name) {
			return fmt.Errorf("certificate_names takes host names and IP addresses, with no port, and has %q", name)
		}
	}
	return nil
}

// CheckAnnounced fails unless clients and peers could be told the node's addresses.
func (n Node) CheckAnnounced() error {
	for _, address := range []string{n.Client, n.Peer} {
		if isWildcard(address) {
			return fmt.Errorf("nobody can reach node %s at %s; give it the address that others dial, and listen = %q",
				n.Name, address, HostOf(address))
		}
	}
	return nil
}

// announced keeps an address that a cluster has agreed on, if the configured one says only where to listen.
func announced(configured, agreed string) string {
	if isWildcard(configured) {
		return agreed
	}
	return configured
}

func isWildcard(address string) bool {
	ip, err := netip.ParseAddr(HostOf(address))
	return err == nil && ip.IsUnspecified()
}

func validHost(host string) bool {
	return net.ParseIP(host) != nil || validHostName.MatchString(host)
}

func validAddress(address string) bool {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	number, err := strconv.ParseUint(port, 10, 16)
	return err == nil && host != "" && number != 0
}

// HostOf returns the host of an address that Load has checked.
func HostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// Hosts returns, for each node, the names and IP addresses that it is reached by.
func (c *Config) Hosts() map[string][]string {
	hosts := map[string][]string{}
	for _, node := range c.Nodes {
		all := slices.Concat(c.CertificateNames, node.CertificateNames)
		for _, address := range node.Addresses() {
			all = append(all, HostOf(address))
		}
		slices.Sort(all)
		hosts[node.Name] = slices.Compact(all)
	}
	return hosts
}
