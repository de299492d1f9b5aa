/** The cluster's certificate authority and the credentials of its nodes. */
package dev.freezeframe.transport.tls;
