/** Describes the API's records in words, for every front end. Callers escape the text. */
package dev.freezeframe.client.text;
